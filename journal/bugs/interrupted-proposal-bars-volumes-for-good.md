# An interrupted `cluster move` barred new volumes for good

**Found by** an independent test of the operator's tools (`interrupted-proposal-bars-volumes-for-good`).

**How it showed.** The move was interrupted as it asked the nodes. Each new volume was refused for the proposal, and the repeated move for that volume's head. A whole restore then failed with the fleet halted.

**Cause.** Only a box that saw the proposal in the roster ever withdrew it.

**Fix.** Whoever makes a volume withdraws a proposal, by a write on the same version that the mover's decision needs (`MoveInSight`). A restore with volumes looks for a move before it halts anything.

**Not built.** An expiry, for which the app would wait ten minutes.

**Cost.** A new volume calls off a move that has not begun, which would have refused that volume anyway.

**Tests.** In `VolumeKeysTest`, those from `aVolumeBeginsOnlyOnceAProposedMoveIsCalledOff` on, and `VolumeBackupTest.aRestoreOfVolumesDuringAMoveHaltsNothing`.
