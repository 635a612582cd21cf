# libnftables aborted a process that was clearing up after many connections

**Found by** a run of `RouterIT` on a saturated machine, once.

**How it showed.** The test's JVM ended with `bit out of range 0 - FD_SETSIZE on fd_set`.

**Cause, by reading.** libnftables waits with `select`, and so aborts if its socket's descriptor is above 1023. `Leftovers.clear` opened a second session after it had begun to redial peers, and those sockets take every low descriptor that falls free.

**Fix.** One session does it all. It is opened before the redials, just after the uplink has closed its own.

**Cost.** None.

**Test.** `RouterIT.everyPeerIsToldThoughThereAreMoreThanCanBeToldTwice` has the 2,400 sockets that it takes. No test forces the race.
