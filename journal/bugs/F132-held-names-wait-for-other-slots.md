# F132: held hostnames waited for thousands of slots that the limit did not count

**Found by** an independent test of the operator's tools, with no fault.

**How it showed.** Three changes of 2,600 names at a `budget` of 1,000 held requests until they got 503 `moving`.

| change | failed | fix |
|---|---|---|
| Importing removed names again beneath a live wildcard | 244 of 953 | Refused whole beyond one wave of slots, as a large `--replace` is |
| Removing them | 232 of 579 | The same |
| Giving the wildcard above them to another app | 304 of 619 | Their slots are fenced before the wildcard is taken |

**Cause.** [F111](F111-large-replace-fails-bystanders.md)'s limit counted the slots that serve the names. A move also fences the slot of an app that a name returns to, and those of the names removed beneath a wildcard. A removal had no limit.

**Fix.** Tombstones that the change does not write again are fenced before its first commit, and the result is kept, so that the hold has not even a read of them. Whatever must be fenced during the hold counts towards the limit.
Held names no longer wait for many returning ones that nobody was serving: those go live in a later commit. The limit now applies only while some box's beat is fresh, since the last box to stop stays in the roster.

**Tried and weighed.** Counting the third case's slots too would refuse a change of one name, which cannot be split.

**Tests.** Four in `HeldRequestsTest`: `soIsARemovalBeneathAWildcardAndTheReturnOfThoseNames`, `aNameThatIsHeldDoesNotWaitForManyThatNobodyServed`, `theNamesRemovedBeneathAWildcardAreFencedBeforeItIsTakenAndNotReadAgain` and `noMoveIsTooLargeOnceTheLastBoxHasStopped`.

**Cost.** Such an import or removal must be split into parts of about 1,000 names.

**Without the fix,** as an independent review ran it. All four fail: the change is not refused, the held name waits, the old slots are read in the hold, and a stopped fleet's move is refused.
