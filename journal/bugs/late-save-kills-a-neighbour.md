# A stopping box killed the neighbours of a late save with no SIGTERM

An independent record of a fleet under faults found it, with `late-save-kills-a-neighbour`.

**How it showed.** A box got SIGTERM, and one app's last save outlasted the box's 190 s. A neighbour that saves at SIGTERM served meanwhile, was killed at the deadline, and lost 5 of its 10 records.

**Cause.** The handover was called off until the save had landed, and knew nothing of the deadline. The call-off was new: 0.7.0 gave the save up.

**Fix.** `StopDeadline` says when an app must begin to stop: twice the drain timeout and four stop timeouts before the box exits. From then on the handover waits for no save, and is not called off.
The neighbour got SIGTERM 60 s before the exit, and kept all 10 records.

**Cost.** The neighbours are dark from then until the save lands or the box exits, which is up to a minute with the defaults.

**Test.** `DepartureTest.aStoppingBoxStopsTheNeighboursOfALateSaveBeforeItsDeadline` and `itLeavesANeighbourItsOwnStopTimeout`.
