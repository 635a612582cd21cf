# F52: with no locale, `--app-env` values arrived as question marks

**Found by** an independent test of a box under a bare environment.

**Cause.** The JVM decodes arguments and variables by the locale. The launcher set one only for `hosts`, and only if it was *named* C.

**Fix.** For every command, the launcher asks whether the locale has letters beyond ASCII, which also catches one that is named but not installed. If not, the JVM gets `C.UTF-8`, and apps still get the `LC_ALL` that the agent was
given. A value that cannot be decoded is refused.

**Test.** `AgentSurroundingsIT.withNoLocaleAnAppGetsItsVariablesUnchanged` fails on 0.4.0. The first case and its control pass.

**Cost.** None.
