# The API set a `volume-bucket` that the doctor had not seen

**Found by** a review of the code.

**How it showed.** Only the command examined the bucket. Neither noticed that it was another cluster's own.

**Cause.** The check was in the command's class.

**Fix.** Both go through `SettingsEdit`, which runs `VolumeBucketCheck`. Only the command makes a bucket that is missing. The doctor now also warns of versioning whatever the rules, since a busy volume outruns them, and refuses a rule that leads to Intelligent-Tiering. An app whose objects have been archived all the same still waits, and is not told why.

**Tests.** `TwoClustersIT`, `DoctorTest` and `RetentionTest`.
