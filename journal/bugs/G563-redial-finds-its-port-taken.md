# G563: a busy box never told a dead app's database

**Found by** a developer, who read `LateDataTest` for races.

**How it showed.** In a test, a redial sent nothing while a connection to another peer had its port. The database would keep the dead app's locks meanwhile.
It may be what failed in the run that found [G562](G562-socket-forgotten-during-a-listing.md): a machine that runs many tests had 20,000 sockets in `TIME_WAIT`.

**Cause.** `connect` gives one port to connections to many peers. `bind` refuses a port that any of them has, even with `SO_REUSEADDR`.

**Fix.** The redial binds under `TCP_REPAIR`, which skips that check. `connect` still refuses a connection that exists.

**Cost.** It takes `CAP_NET_ADMIN`, as the reset does. Without that, the redial waits for the port as before.

**Test.** `RedialTest`.
