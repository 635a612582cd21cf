# K17: a root agent whose program only root can reach ran every app as root

**Found by** the manual, which only warned of it.

**Cause.** `AppUser.separate` fell back to root, with a group for each app and no capabilities, when other users could not execute the program. Apps then could not read each other's memory or environment, but shared root's files.

**Fix.** That mode needs `--allow-shared-user`.
- The first fix refused it unless the box's addresses and its store were all on loopback. That left a fleet on one machine open, though its edge may be public.
- On loopback an app gets a user of its own all the same. A `ProgramView` covers the closed folder with an empty one, in the run's own mount namespace, and binds the program into it. A box that cannot mount refuses.

Other boxes go on refusing: a real program often needs the files beside it, and had better be told so at the start than at the first wake.

| other option | why not |
|---|---|
| Refuse on loopback too | The manual's first example would not run from a checkout in root's home, nor would some 45 scripts that check earlier fixes from outside. |
| Open the program for the app (`/proc/self/fd/N`), or enter its folder before dropping root | Fails for any interpreter that resolves the script's path. |
| Show the program's whole folder | Opens what its owner had closed. |
| Map root's files there to the app's user | Shares them again. |

**Tests.** `AppUsersIT.onLoopbackAnAppGetsAUserOfItsOwnAndOnlyItsProgramFromAClosedFolder`, `orTheBoxRefusesIfItCannotMount` and `aBoxThatOtherMachinesMayReachDoesNotRunAppsAsRootUnlessAsked`.

**Cost.** A box whose apps use other files in a closed folder must open that, or be given the flag. So must five of those outside scripts. A start in a view runs five more small programs; not measured.
