# Errors about a `volume-bucket` blamed the cluster's bucket

**Found by** an independent test of the operator's tools.

**How it showed.** While a volume bucket could not be used, no error named it. If it answered 404, the advice was to run `init` or `recover`, although the fleet was healthy. `apps show` failed altogether for an app with a volume there.

**Cause.** Calls to both kinds of bucket go through one client, which takes each for the cluster's. And `apps show` read the volume's head as if it could not do without it.

**Fix.** Nodes and keepers add the volume bucket's URL to each of its failures, and leave out the advice about the cluster. `apps show` and its API call show the rest of the app, with the error in place of the volume (`volume_error` in JSON).

**Cost.** None. `apps show` still waits up to 30 s for the volume bucket before it answers.

**Tests.** `VolumeBucketsTest` and `AbsentVolumeBucketTest`.
