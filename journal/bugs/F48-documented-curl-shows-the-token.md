# F48: the documented `curl` command showed an app's token to its neighbours

**Found by** an independent test of apps. A neighbour read the token with `ps`, and overwrote the state.

**Cause.** The manual put the token in `curl`'s arguments, which every user can read. So did the examples for the edge's API and the store's faults.

**Fix.** All three pass the header on standard input. The changelog tells those who copied the old line to change it.

**Not taken.** The state API could demand that a connection's socket belong to the app's user. Finding that means reading `/proc/net/tcp`, which grows with every
connection of the machine, on the thread that carries requests; and a driver's containers have no user that the box knows.

**Test.** `DocumentedCommandsTest` fails on 0.4.0's pages. The first case, which runs the manual's own line, and its control pass.

**Cost.** None.
