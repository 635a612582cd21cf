# F111: a large `--replace` failed other hostnames' requests

**Found by.** An independent test of the operator's tools, with no fault.

**How it showed.** 10,000 of 40,000 hostnames were given to other apps. A quarter of their requests got 503 `moving`, a few
bystanders got 503 `no-owner`, and the command reported them as already there.

**Cause.** All 8,192 slots were ordered at once, and releases ran ahead of claims. Handing them all over takes longer than a hold
at any pace. Moves that an edge had finished were not counted.

**Fix.** Orders go out in waves of a third of the `budget`. While boxes run, a change that takes hostnames from more slots than
one wave is refused whole, with the size of the parts to split it into. The count comes from the commit that decides. The same
10,000 names, moved in ten parts, failed none of 39,634 requests, and no bystander waited over 1.7 s (one run).

**Tried and weighed.** Taking the names in batches would give up "all or none". Keeping it would need a stored promise that a name
will move later, which every command, the export, `recover` and the edges would have to honour, and which 0.4.0 would ignore. That
was not built.

**Test.** `aMoveThatCannotFitAHoldIsRefusedWhole` and `thousandsOfSlotsAreHandedOverAFewHundredAtATime` in `HeldRequestsTest`.

**Cost.** Such a file must be split, and its parts are then separate changes. [F132](F132-held-names-wait-for-other-slots.md) has the changes that this count missed.
