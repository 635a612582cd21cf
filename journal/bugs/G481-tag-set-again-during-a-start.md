# G481: a tag that was set again during a start was dropped

**Found by** an independent test of clients, by reading.

**How it showed.** `apps set image=shop:latest` came twice, with a push between, while the first version started. Both were confirmed, and after a restart the app still ran the older push (`tag-set-again`, with real processes).

**Cause.** Neither version had a digest yet, so the second counted as a repeat: at the command, or with a secret at the box.

**Tried, and undone.** In 848dab82 such a set made a version, which the box left unpinned as it restored the rollback's target. That [forgot the build that served](G551-repeated-set-defeats-the-fallback.md), even with no push between, and a failed deploy then left the app dark.

**Fix.** Such a set makes a version, and its first run looks the tag up. Until then `earlier` keeps the build that served, and `Versions.rollbackTarget` gives the one before, from `displaced`.
If a deploy of exactly that version's keys does not become ready, the version is pinned to the build that served. Or an app that slept through that deploy would wake on the broken build.

The build that served is the one in the field that 0.6.0 knows. If such a node drops `displaced`, a rollback only undoes the repeat. The other way round, it would bring G551 back.

**Cost.** A repeat during a start now acts as one just after it always did: the next run gets whatever the tag names by then, even a broken build that a deploy with other keys has failed on.

**Test.** `DefinitionModelTest.aTagThatIsSetAgainDuringAStartLosesNoBuild`, `DeployTest.aTagThatIsSetAgainDuringAStartIsLookedUpAgain` and `unlessADeployOfJustThatHasFailed`.
The script passes with a secret and without, as do its cases of G551: the app awake, asleep, restarted afterwards, and rolled back twice.
