# G513: a restart forgot a stranded session

**Found by** an independent test of the guard, with the script `restart-forgets-a-stranded-session`. [The packet filter](G440-data-leaves-after-the-lease.md) caused it.

**How it showed.** A box was restarted or upgraded while cut off from a database. A dead run's session was still held 60 s after the cut healed.

**Cause.** The reset destroys the socket and its mark. Only that guard's memory said that the peer had yet to be told.

**Fix.** An empty file under `redials` in the box's `--data` names each such connection until its peer answers, or for 15 minutes. Every guard reads that folder.

**Cost.** One more thread in the guard, so that a stuck disk holds up no run. It delays the guard's exit by 2 s at most.

**Test.** `LateWritesIT.likewiseIfTheBoxRestartsAfterItsResetWasLost`. It restarts both boxes: with one, it passed without the fix, since the other's guard told the peer.
