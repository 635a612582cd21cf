# A move dropped a volume's last save

**Found by** independent tests of volumes and of clients' records (`outage-in-a-move-drops-the-last-save`, `drain-drops-what-an-app-saved-at-its-stop`).

**How it showed.** Apps wrote their records at SIGTERM, synced them and exited 0. With the store away for 25 s, or an uplink of 4 Mbit/s, the next box opened the volumes without them. The command exited 0, and nothing was logged.

**Cause.** The wait for the last save ended after 20 s, its result was ignored, and the release abandoned the volume. A box that was asked to stop also killed its apps after 8 s of an outage.

**Fix.** The wait has no limit. If it holds a closed slot up, the slot opens again for its other apps, and closes once the save has landed. A stopping box waits out an outage until its own deadline while a volume is in use. A loss that is forced is logged, is in the beat and in `status`, and fails the command. [The design](../waiting-for-volumes.md) has more.

**Also tried.** Stopping the apps that have volumes while the slot was still open. The simulator's check that no busy run ends in an open slot failed in 17 of 37 seeds.

**Cost.** An app is dark until its save lands. If a handover is called off, its neighbours restart once more. A move, restart or drain reads the box's beat twice more.

**Test.** `LastSaveTest`, the simulator's `LateSaveTest`, and `VolumeTest.theSlotIsKeptForAsLongAsItsLastSaveTakes`, which replaces a test that demanded the loss.
