# F121: an app started in a folder that it could not enter

**Found by** reading, and then shown on a real box.

**How it showed.** A root agent was started in a folder of mode 0700. In its apps, `ls .` and `find` failed, and so did a Node child process that was given the working folder.

**Cause.** An app changed its user and kept the agent's working folder.

**Fix.** An app that cannot enter that folder starts in `/`. One that can keeps it, since its relative paths may depend on it.

**Test.** `IsolationIT.appOfAnotherUserCanOpenItsOutputByNameAndStartsOutsideAClosedFolder`.

**Cost.** One more `exec` for each wake under a root agent (not measured).
