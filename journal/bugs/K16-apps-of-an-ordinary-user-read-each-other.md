# K16: the apps of an agent that is not root could read each other's tokens

**Found by** the manual, which only warned of it.

**Cause.** Only root can give a process another user, and Linux shows a process's environment and files to its own user.

**Fix.** Such an agent refuses `--app-command` unless it is given `--allow-shared-user`. `up` uses the demo app, and is not affected.

**Options.** Landlock or a user namespace would hide environments without root. Neither is there on every kernel and in every container, and neither tells which of the user's files are whose.

**Test.** `AppUsersIT.anAgentThatCannotKeepAppsApartRefusesUnlessAsked` fails on 0.4.0.

**Cost.** An upgrade step for such agents.
