# N13: a command that stalls before its first read acts on a later customer's name

**A stated limit for callers who give no [precondition or request id](../conditions.md).** Found by the design of [command targets](../command-targets.md#what-is-left).

**How it shows.** `hosts remove` is stopped before it has read the catalog. The operator repeats it elsewhere, and the name goes to another customer.
The first command resumes, and removes that customer's hostname.

**Cause.** A command's targets were fixed by its first read, and rows carry no time.

**Fix.** A name changes hands only after somebody has given it up. So the head notes the version and the store's time of each second in which a hostname was taken from an app, or an
app was deleted, for the last 64 such seconds. A command notes when it was parsed, and an edge when it took the call. At its first read, it finds the first release after that moment, and refuses a
hostname or an app that has been written since. Sign-ups release nothing, so they refuse nothing. This covers `hosts add`, `import` and `remove`, and `apps create`, `set`, `deploy`, `rollback` and `delete`.
`apps restart` destroys nothing, and goes by its first read. [G491](G491-late-call-undoes-a-drain.md) covers `apps move` and the commands on the fleet, with the same remainder.

| option that lost, on paper | why |
|---|---|
| Refuse if the process is old at its first read | It refuses sound commands on a slow machine. |
| Date every version | Two slow commands that add hostnames to one new app would refuse each other. |

**Cost.** Up to 1.5 kB in the head, and a second read of the roster after one that took over 2 s. A command that has waited through more than 64 such seconds is refused, whatever its names, as an import from a slow pipe may be. A late command
is also refused for an app that has no earlier hostname, if the app was moved or changed after some release. A writer of 0.6.0 drops the times, and the check then passes.

**Still open.** The store's clock has whole seconds, and its front ends disagree. A release within a few seconds of the command's start cannot be told from one just before it, and refusing those would break
a script that removes, adds and removes a name. A stall before the command is parsed leaves no trace in it. Only an id from the caller could end either.

**So it has no fix.** Take two histories. In one, the command is given, and its process is stopped before its first instruction. The name passes on, and the process resumes. In the other, the name passes on,
and an operator who means the new customer then gives the same command. The arguments, the bucket and every reading of a clock are the same in both. The kernel's time of the process's start differs, but not if the wait was in a queue.
The second must be obeyed, so the first is. A finer clock would only move the line between them.

**Test.** `ConditionsTest` has the same histories with conditions, and `LateFirstReadTest` without. Its `evenIfTheNamePassesOnWithinMomentsOfTheCommand` is expected to fail, as is `LateFleetCommandsTest.evenIfTheBoxIsDrainedWithinMomentsOfTheCommand`.
