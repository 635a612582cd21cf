# X19: the start of an app showed the proxy's password

**Found by** an independent reading of how the guard starts programs. A test then reproduced it, by reading the variables of the guard's children while an app restarted.

**How it showed.** `/proc/PID/environ` of the JDK's helper had `HTTPS_PROXY` for a moment, at every start of an app. An app that shares the agent's user could read it there.

**Cause.** Agent and guard hide that variable in `/proc`, but set it again for their children, since the SDK starts a `credential_process` with no variables of its own. The helper inherits it too, whatever the program is given.

**Fix.** It is set again only if a profile names a `credential_process`. The tools that fetch images are handed it by name.

**Cost.** A box that gets its first `credential_process` while it runs must be restarted before that program has the proxy.

**Left.** Where there is such a program, it has the variable for as long as it runs, so an app of the same user can read it anyway. That app can also run the program.

**Test.** `AgentSurroundingsIT.noProcessThatStartsAnAppShowsTheProxy`.
