# K17: a root agent whose program only root can reach runs every app as root

**Found by** the manual, which only warns of it. **Open.**

**Cause.** `AppUser.separate` falls back to root, with a group for each app and no capabilities, when other users cannot execute the program. Apps then cannot read each other's memory or environment, but share root's files.

**The fix left to try** is to refuse that mode without `--allow-shared-user`, as for K16. It is a few lines. It has not been made because the scripts that check earlier releases' fixes from outside
put their apps in a private temporary folder and clear the environment, so that all of them would stop at the refusal; they must be given the flag in the same step.

**Considered.** Opening the program for the app (`/proc/self/fd/N`), or entering its folder before dropping root, fails for any interpreter that resolves the script's path, and for the files beside it.

**Test.** `open-bugs/K17-apps-run-as-root.cjs`, expected to fail.
