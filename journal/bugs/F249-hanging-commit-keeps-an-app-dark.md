# F249: a commit that hangs keeps a sleeping app dark (fixed)

**Found by** an independent test of the core, on real processes.

**How it shows.** One box beats and reads, and its writes of bindings get no answer. An app commits once, and goes to sleep. Every request then gets 503 `bucket-away`, for all 105 s watched, beside a healthy box.
`status --strict` exited 0.

**Cause.** The next run must wait until that commit is settled, and nothing settles it. Only a claim or a release that hangs makes a box give way.

**Fix so far.** An app whose start has waited for a commit for half of `--hang-timeout` is named as failing (`OnDemandApp.trouble`), so `status --strict` exits 1. `evict` then moves it.

**Why it stayed open.** A commit in flight is shut out only by another write of that binding. This box can make none, so it would have to end itself, as in [F64](F64-release-that-cannot-land.md), with all its apps.
It cannot tell whether any other box can write bindings. If none can, as under a wrong policy, every box with such an app would end, nobody could claim, and apps that are served from memory today would go dark.
Calling the box unwell only slows that: a fifth of the fleet is emptied at a time. Waking the app on either state would break the promise that an earlier run's commit does not land under the next. None of these was built.

**Fix.** The slot goes by [a release through the beat](../release-through-the-beat.md), once another box has shown that it can write.

**Tests.** `OnDemandAppTest.anAppWhoseStartWaitsLongForACommitIsNamedAsFailing`. `aSlotLeavesABoxWhoseCommitHangs` in `ReleaseThroughTheBeatTest`.

**A mistake in reporting it.** The box names such an app as failing. The first form never forgot the wait, so any later commit of an app that answered was reported too, as an independent review showed. A start now ends the wait,
and `--hang-timeout 0s` turns the report off. `OnDemandAppTest.anAppWhoseStartWaitsLongForACommitIsNamedAsFailing` fails without the first of those.
