# F25: `doctor` deletes a cluster whose prefix is `doctor`

**Found by** an independent test of stores.

**How it showed.** Two clusters shared a bucket, one at its root and one under `doctor/`. The first one's `doctor` deleted every object of the second that was an hour old.

**Cause.** It swept up after interrupted runs by age alone.

**Fix.** It deletes only keys of the exact form that a doctor writes. Refusing the prefix instead would not have helped a cluster that already has it.

In the same pass, the check of lifecycle rules stopped accepting any `NoncurrentDays`: a beat makes 57,000 versions a day, so it asks for at most 14, and for the removal of delete markers.

**Tests.** `DoctorTest.onlyWhatAnotherDoctorAbandonedIsSweptAway`, and `RetentionTest`. The fix costs nothing.
