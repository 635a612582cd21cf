# `cluster move` left volumes under a prefix of the old bucket

**Found by** an independent test of the operator's tools (`move-leaves-volumes-under-a-prefix`).

**How it showed.** With `volume-bucket=s3://fleet/big`, a move out of `s3://fleet` exited 0. The manual's last step emptied that bucket.

**Cause.** The move looked only under the cluster's own `volumes/`.

**Fix.** It refuses if any bucket that was ever set lies in the one that it leaves (`Proposal.objectionTo`).

**Cost.** It refuses even if that prefix is empty, since an app may have the record of a volume that has no object yet.

**Tests.** `DeletionTest.aMoveRefusesAVolumeBucketThatItWouldLeaveOrLose`.
