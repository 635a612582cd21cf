# K17: a root agent whose program only root can reach ran every app as root

**Found by** the manual, which only warned of it.

**Cause.** `AppUser.separate` falls back to root, with a group for each app and no capabilities, when other users cannot execute the program. Apps then cannot read each other's memory or environment, but share root's files.

**Fix.** The box refuses that mode without `--allow-shared-user`, unless its listening address, its advertised address and its store are all on loopback. That covers every box of a fleet of several machines.

**What is open.** A fleet on one machine, all on loopback, still runs such apps as root with a warning, though its edge may be public. The scripts that check earlier releases' fixes from outside
run such boxes with a cleared environment, and must pass unchanged. No fix can both satisfy them and keep apps apart: three of them have the app write into a folder that is root's alone, beside the box's `--data` and the store's files.

**Considered.** Opening the program for the app (`/proc/self/fd/N`), or entering its folder before dropping root, fails for any interpreter that resolves the script's path, and for the files beside it.
A mount namespace that shows the program's folder to the app's user opens what its owner had closed, and gives no right to write. Mapping root's files there to that user shares them again. None was built.

**Tests.** `AppUsersIT.aBoxThatOtherMachinesMayReachDoesNotRunAppsAsRootUnlessAsked`. `open-bugs/K17-apps-run-as-root.cjs` shows the rest, and is expected to fail.

**Cost.** Such a box must open its program to all users at the upgrade, or be given the flag.
