# G590: a command that stalled across a restore took a later customer's name

**Found by** reading the code, and then shown on real processes.

**How it showed.** `hosts remove` was stopped before its first request. The name went to another customer, and the fleet was backed up and restored. The command resumed, and removed that customer's hostname.

**Cause.** `restore` and `recover` write the catalog afresh, with none of the times by which [N13](N13-stall-before-the-first-read.md)'s check goes.

**Fix.** A catalog that is written afresh notes itself as a moment at which names were given up. Every row has that version, so a command from before it leaves them all alone. Keeping the old times would not do: a restore can itself give a name back to an earlier customer.

**Cost.** Such a command is refused even if its name kept its owner.

**Test.** `LateFirstReadTest.alsoIfTheCatalogWasRebuiltSince`.
