# F194: a removal beneath many wildcards was not counted as large

**Found by** reading the fix of [F132](F132-held-names-wait-for-other-slots.md). A test showed that the removal is accepted; requests that outlast their hold were not measured.

**Cause.** A name falls to its wildcard only once that wildcard's slot is above the name's last generation. `Removal.largeMove` counted only the names' own slots. So one app's names beneath
thousands of wildcards counted as one handover.

**Fix.** The wildcards' slots count too.

**Test.** `HeldRequestsTest.andOneThatRaisesTheSlotsOfManyWildcards`.

**Cost.** Such a removal must be split, even if the wildcards' slots are high enough already.
