# After an upgrade in place, the last app to stop lost its last save

**Found by** an independent test of the operator's tools (`upgrade-drops-the-last-save`). A test of the fixes to volumes met it again (`deploy-fails-after-an-upgrade`).

**How it showed.** After SIGUSR2, a box's last awake app wrote and synced at SIGTERM, and exited 0. Its next run lacked those files, in 8 restarts of 11 on a box of one core. Once boxes reported such losses, sound deploys and drains failed with that report too.

**Cause.** The old guard gives way as soon as it has no run, and its keeper dies with it. A volume counted as saving only from the keeper's word of the unmounting, and the guard's word of the run's end could come first. The dismissal could also cut the snapshot before a deploy.

**Fix.** A volume counts from its mount to its last save, and while it is being opened, edited or closed. The idle volumes then end at once and as closed, so no order is given for a handle that is gone, and they no longer count as failures.

**Cost.** In an outage the old guard stays until those orders have been carried out.

**Test.** `KeeperLinkTest`.
