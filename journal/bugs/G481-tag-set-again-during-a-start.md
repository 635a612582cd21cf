# G481: a tag that was set again during a start was dropped 

**Found by** an independent test of clients, by reading.

**How it showed.** `apps set image=shop:latest` came twice, with a push between, while the first version started. Both were confirmed, and after a restart the app still ran the older push (`tag-set-again`, with real processes).

**Cause.** Neither version had a digest yet, so the second counted as a repeat: at the command, or with a secret at the box.

**Tried, and undone.** In 848dab82 such a set made a version, which the box left unpinned as it restored the rollback's target. That [forgot the build that served](G551-repeated-set-defeats-the-fallback.md), even with no push between, and a failed deploy then left the app dark.

**Tried again, and undone.** In c870282d such a set made an unpinned version too, but `earlier` kept the build that served, and the rollback's target came from `displaced`. A failed deploy of exactly that version's keys pinned it to the build that served.
That passed G551's script. An independent test of the fix, with a real registry and runc, then found:

- G551 was back unless the repeat was exact: after `create` and then `set image`, after a set with fewer keys, and after nine equal sets. A failed deploy left the app at 503, and a rollback was confirmed twice but stayed on the build that it was to leave. 5 of the 7 cases of `set-during-a-start-defeats-the-fallback` failed, and none without the fix.
- So it was after an exact repeat, if another set followed or the deploy had one more key (`after-an-exact-repeat`).
- With a 0.6.0 box even an exact repeat spoiled the rollback, since that box cannot tell that the new version is a repeat.
- A failed deploy with keys dropped the confirmed set, though the manual says that it takes nothing back.

Every such set made a version, but the safeguard needed equal requests that were still in the log of eight, and any later set cleared it. G481 is the lesser bug: it needs a push within one start, and leaves a build that serves.

After the undoing both scripts pass, but for the case of the dropped set, which is G481 itself. By reading, the tester expects that a set of the tag just after the start still leaves a sleeping app to wake on a broken push. That was not run.

**Fix.** The box looks the tag up as the set arrives, and a version is made only if it has moved. See [A version never changes](../immutable-versions.md).

**Test.** `DigestsTest.aTagThatIsSetAgainDuringAStartIsLookedUpAgain`, and `oneThatHasNotMovedMakesNoVersion` for G551.
