# F49: without `CAP_SYS_PTRACE`, a stranger on an app's port got its requests

**Found by** an independent test of apps, with the capabilities of a default Docker container.

**Cause.** The guard looks for the listening socket among the app's descriptors. When it was not allowed to look, it said yes.

**Fix.** When it may not look, the socket's owner in `/proc/net/tcp` must be the process's user. Each app has a user of its own, so that is proof. Saying no instead would
fail every app under Docker. Apps that were told to share a user can still be mistaken for each other, as they can read each other's memory.

**Test.** `ListeningSocketTest` fails on 0.4.0. The first case and its control pass.

**Cost.** Without the capability, an app that binds its port as root and then changes user is taken for a stranger.
