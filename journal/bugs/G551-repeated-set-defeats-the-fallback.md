# G551: after a repeated set, a failed deploy left the app dark

**Found by** an independent test of the fix of [G481](G481-tag-set-again-during-a-start.md). No release has it.

**How it showed.** `apps set image=shop:latest` was repeated while that build started. Later a broken build was pushed and deployed. The old one did not come back, and 10 of 10 visitors got 503.

**Cause.** The repeat stayed unpinned, and `Versions.repeated` dropped the version that had served, with its digest. So the next start looked the tag up.

**Fix.** 848dab82 is undone, in a6052980. Keeping that version in `earlier` was not built: a rollback would then go to the build that it is to leave.
G481's second fix, c870282d, brought this bug back for a repeat that was not exact, and is undone too.

**Cost.** G481 is open again. It needs a push within one start, and leaves a build that serves.

**Test.** `DeployTest.aSetThatIsRepeatedDuringAStartLeavesThatBuildToFallBackOn` and the two `aSetOfOnlyTheImageDuringAStart…`. The scripts are `repeated-set-defeats-a-failed-deploys-fallback` and `set-during-a-start-defeats-the-fallback`.
