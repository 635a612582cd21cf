# F181: an app that waited for its daemon was killed before its last commit

**Found by** an independent test of apps and drivers.

**How it showed.** At SIGTERM a script waited for its server with `kill -0`, as init scripts do, and then committed. One or two of six commits were saved.

**Cause.** The guard adopts its apps' orphans, and cleared their zombies away only every 10 s. A zombie answers `kill -0`. The agent did the same to the orphans of prepare steps.

**Fix.** Both do it ten times a second. All six were saved. A handler for SIGCHLD would need a new thread for each signal, and there may be no room for one.

**Test.** `LeftoversIT.anAppThatWaitsForItsDaemonsAtSigtermSeesThemGo`.

**Cost.** One small read of `/proc` each time, and a system call for each orphan; not measured.
