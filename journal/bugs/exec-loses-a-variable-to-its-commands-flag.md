# `apps exec` loses a variable to a flag of its command

**Found by** an independent test of the clients, with the script `exec-loses-a-variable-to-its-commands-flag`. **Fixed.**

**How it showed.** `apps exec shop -- backup --bucket x` exited 2, since `LAMPLIGHTER_BUCKET` was dropped. So were the token and the guard `LAMPLIGHTER_EXPECT_APP_ID`.

**Cause.** A flag that is given hides its variable, and `EnvironmentDefaults` looked for the flag among all the words.

**Fix.** It looks only at those before `--`. That costs nothing.

**Test.** `MainTest.aCommandsOwnWordsHideNoVariable`.
