# F36: `hosts add`, run by an app, gave the hostname to that app

**Found by.** An independent test of the commands.

**How it showed.** A sign-up service that ran on the fleet added its customers' hostnames to itself.

**Cause.** Every flag has a variable, and a box gives each app `LAMPLIGHTER_APP`. Its `LAMPLIGHTER_BOX` narrowed `hosts list` and
`apps top` in the same way.

**Fix.** When both are set, as a box sets them, neither is read as a flag. Either alone still is.

**Test.** `MainTest.whatABoxTellsItsAppIsNoFlag`.

**Cost.** A script that sets both on purpose must use the flags.
