# F209: an app read a closed folder through its working folder

**Found by** an independent test of the fix for [K17](K17-apps-run-as-root.md).

**How it showed.** A root agent was started in an open folder inside root's closed home. Its apps could read every file there whose own mode allowed it.

**Cause.** An app kept the agent's working folder if it could enter that last folder, whatever lay above.

**Fix.** It enters the folder anew by its path, as its own user, or else starts in `/`.

**Test.** `IsolationIT.appOfAnotherUserCanOpenItsOutputByNameAndStartsOutsideAClosedFolder`.

**Seen to fail** in an independent review. With the old check of the last folder alone, the app started in the open folder inside the closed one.

**Cost.** An app that used relative paths below a closed folder needs that opened.
