# F200: while a driver's `list` failed, a sleeping app in an awake one's slot was dark

**Found by** an independent test of apps and drivers.

**How it showed.** It got 504 for all of the 124 s that were watched, though `start` worked.

**Cause.** The slot stays, since no stop could be confirmed. And a wake needed a listing, to show that the listener was the app.

**Fix.** For an app at `127.0.0.1:$PORT`, it is also enough that the socket is the one that listened when `start` returned. It answered after 1 s. Apps at other addresses wait for listings, awake or not, as the manual says.

The same test read that a full box would stop an idle app meanwhile, for good. It does not.

**Tests.** `DriverIT.anAppAtItsPortWakesThoughListingsFail` and `OnDemandAppTest.aFullBoxPutsNoAppToSleepWhileThatCouldNotBeConfirmed`.

**Cost.** A read of `/proc/net/tcp` at each start. A slot whose app wakes then stays on the unwell box.
