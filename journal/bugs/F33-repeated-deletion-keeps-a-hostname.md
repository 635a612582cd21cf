# F33: an interrupted deletion left its hostname in a wildcard's app

**Found by.** An independent test of the catalog.

**How it showed.** `apps delete` was killed after its first write and repeated. The name stayed as an exact entry of the
wildcard's app, and a new customer could not get it.

**Cause.** As in F32, an edge finished the removal as an addition. The repeat looked only at its own app's rows.

**Fix.** Edges, repeats and additions all finish such a move as the removal that it is, and `hosts export` leaves it out.

**Tried and weighed.** The repeat could have removed the exact entry, but a confirmed `--replace` to the wildcard's app leaves the
very same rows.

**Test.** `InterruptedCommandsTest.aCommandThatIsKilledAndRepeatedHasTheSameResult`, which kills each command before and after
each of its calls. It also found that a repeated `hosts collect` left the head's spare copy behind, which is mended.

**Cost.** None known.
