# `status` missed full and unsaveable volumes

**Found by** an independent test of volumes (`status-misses-full-and-unsaveable-volumes`).

**How it showed.** `status` named none of three apps: one at its limit of files, one with a full volume that had slept through its box's restart, and a worker whose puts had failed for 40 s.

**Cause.** Only bytes were compared with the quota, only open volumes were counted, and only a held reply or commit started the clock of an overdue save.

**Fix.** Files count too. Held packets and a last save start that clock, and any other change is overdue after 30 s. From format 5 on, a slot's binding names up to 16 apps whose volumes were nearly full, and each later owner reports them.
A change of the app's definition, a restore, an import or a move to another slot takes the name out, until the volume is next opened.

**Cost.** No request. The names go with the slot's next write, such as that of the volume's mark or the release, so a box that dies first tells no heir.

**Test.** `LastSaveTest.aVolumeAtItsLimitOfFilesIsNearlyFull` and `changesThatNoReplyWaitsForAreReportedToo`, and the simulator's `FullVolumeTest`.
