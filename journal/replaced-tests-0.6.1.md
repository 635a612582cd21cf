# Tests that were replaced in 0.6.1

| old | new | why |
|---|---|---|
| `GuardIT`'s tests of a killed agent, a killed guard, a silent guard, a drain and a health command, under a lease of 4 s | The same under a lease of 20 s; and `GuardLinkTest.aSilentGuardWhoseTimerIsDueIsLostIfTheLeaseStillRuns` and `andIsReplacedIfTheLeaseHasEndedToo` | Under the short lease a timer raced the fault, and either outcome is right ([N18](bugs/N18-guardit-fails-now-and-then.md)). In all of `GuardIT`, the box's apps now outrank other tests for the CPU. |
| `backup/deploy-paused-through-a-restore-starts-a-second-copy` | The same script with `--adopt` on its import, and `StalledCommandsTest` | That import is refused since K65. |
| `transfer.pml` without `COUNTING_FOLDED_FENCES` or `COUNTING_WAITING_ORDERS` | `WITHOUT_READING_THE_ROW_AGAIN`, which takes away the whole check | Both guarded a shortcut that G5 removed. |
| `AdminServerTest`: a token with no scope may drain | It gets 403. | N8 changed that default. |
| The simulator's `DefinitionsHold.returnsAfterADeploy`: an older version may start once after a deploy, under the tenure of its last run | `ReturningRun`: only a version that was awake while a deploy's order was in the binding, only until the definition changes, and once under each tenure. Starts before the trial, or in a slot of another class, do not count. A take-back now also needs a deploy with no keys. | The run that a deploy ended must now come back on any box ([G66](bugs/G66-failed-deploy-to-another-pool.md)), which the old rule forbade. The new one is looser in that, and stricter in asking that the run was awake. |
| `ContainerImagesIT.aLayoutOfZstd…AndByItsTagOnceItsDigestIsGone` | `…AndIsRefusedWhileItsDigestIsGone` | It demanded the bug ([G39](bugs/G39-failover-runs-an-image-never-deployed.md)). |
| `ContainerImagesIT.aRootFolderThatHoldsTheBoxsFilesIsRefused` | `aDefinitionNamesNoFolderButThoseThatTheOperatorAllows`, and `AllowedFoldersTest` | `rootfs:/` is now refused sooner, for another reason. Both have the old refusal, inside an allowed folder. |
| `DefinedRunTest.noVariableOfAnAppsSteersTheDriver`, which wanted a refusal of `BASH_ENV` | The same, which wants no variable at all under its own name | The list of names is gone ([G38](bugs/G38-apps-token-chooses-what-a-driver-runs.md)). |
| `UpgradeTest.interruptedAtAnyCall…` asked that the old bindings keep their state at every call | The same until the commit. From then on, the converted cluster must have all of it. | [N12](bugs/N12-converted-bucket-keeps-old-state.md): the old state is now removed. |
| `OverlappingChangesTest.aMoveThatCannotEndHoldsUpNoOther`, with a binding that is erased | The binding also stays missing to reads. | Its owner put it back within seconds. The move stayed unfinished only because edges waited 30 s to try again, which was G48. |
| `CommandDeadlineTest.aBucketThatWasNeverThereIsReportedQuickly`, in the process that had run `init` | The same in a new process | Since G48, a process remembers that the bucket has answered. |
| `LibraryIT.oneThatWillNotCloseHaltsTheJvm` expected status 70 | It also takes death by SIGKILL; and `LeaseWatchTest.eachStepComesBeforeTheLeaseEnds` holds the halt to its time | A watch that is 50 ms late is now overtaken by the kernel's timer ([U2](bugs/U2-paused-library-jvm.md)). |
| `runner/library-app-gets-anothers-requests`, with its default pause of 7 s | The same with `OUTAGE=1`; and `ClosedForLeaseTest` | A pause that lapses the lease now kills the JVM, so the default passes without showing anything. |
| `NodeAppIT`: a visitor who connects directly gets a 103 | It gets none. | F10 changed that default. |
| `GuardIT.nextAgentKillsWhatOutlivedAgentGuardAndSwitch`, whose survivor was the app's daemon | The same, with a process of a stranger's group in the run's cgroup | The daemon now dies with the guard ([N2](bugs/N2-daemon-runs-for-an-instant-after-a-pause.md)), which the test also asserts. |
| `RollbackTest.itDoesSoThoughAnotherBoxHasClaimedTheSlotAndWrittenPastIt` | The same, with the owner's beats held up from before the lost commits | The heir now refuses that claim if a beat has told of them ([G18](bugs/G18-heir-serves-a-binding-that-went-back.md)), so the case was no longer reached. |
| `RollbackTest.aStoppingOwnerStaysUntilItsHaltIsStoredAndEdgesRefuseMeanwhile`, in which only the owner may not write the roster | The same, in which no box may | The heir now has the proof too, and its halt let the owner leave. |
| `PlannedMoveTest.aBoxThatShutsDownHandsOverToOneOnProbationIfThereIsNoOther` expects the probation 5 s after the second crash | It waits for the probation. What it then demands is the same. | A box states it in its first beat after the wardens' next look, which need not come within 5 s. |
| `AppUsersIT.aMachineThatMissedADeletion…`, which imported an export into an emptied bucket | The same, with `--adopt` | An import now refuses an `app_id` that a rebuilt cluster has no state for. |
| `DamageIT.theStoreComesBackWithAnEmptyDisk` imported its export after `recover` | The same with `--adopt`, which `recover` must name. `DamagedCatalogTest` shows the refusal without it. | That import starts lost apps empty, which now takes [the operator's word](bugs/seed-5033813-import-empties-a-forgotten-app.md). |
| The script `recovery/repeated-recover-hides-the-loss` deleted a binding under its running owner | The same with the box killed first, and `--none-cut-off`; and `RecoveryTest.lossesThatAnInterruptedRecoveryRepairedAreReportedOnceByTheNext` | The owner now [writes the binding back](bugs/G102-recover-destroys-what-an-owner-holds.md), so no state was lost, and none was to report. |
| The scripts of `names`, `record` and `suspected` that drain or change settings through the API | The same, with `TOKEN fleet` in their three helpers | N8 changed that default. |
| `StateFollowsApp` let a recovery drop a copy only if another slot's pages or commits had that state | An adoption that waits in the other binding counts too. The check after the recovery is as it was. | Seeds 6200083 and 6200138, with a cluster move in every seed: `recover` now [keeps the copy that has arrived](two-copies-in-a-recovery.md), and that order held the same commit. The second was replayed, and passes. |
| `GrantsKept` dated an app by the first write of its row that it saw | Only by a write that made it | Seed 6200252, likewise: it had not seen an app come while the catalog was damaged, and dated it by a rival's write after the delete's first read. Replayed, and passes. |
| `ProbationTest.aBoxThatKeepsLapsingStaysOnProbationUntilItHasKeptItsLease` | The same with the wardens' seals delayed, and it counts the eight lapses | It needed eight beats in a row to land within 0.2 s. One that took longer was rightly beaten by a seal. |
| `ReturningRun` let a run come back until a later version was stored | Until a later version is confirmed, which is looser, or a restart is, which is stricter | [Seed 6100295](bugs/seed-6100295-run-returns-beside-an-unconfirmed-set.md): no box can know of a set that it has yet to answer. |
| `ProbationTest.aBoxThatKeepsLapsing…` paused a box until 0.2 s before its lease ended, and demanded that it was not sealed | The same, with the wardens' writes of that beat held up for 2 s | One beat drew a latency of 345 ms, and the seal was right. The pauses and what is demanded are the same. |
| `Recovers` gave answers 30 s, however many apps one box had to wake | The same for owners and changes. A pending or `overloaded` answer may take 25 ms for each app on a core of its own box; and `RecoversTest` | [The simulated starts alone take longer](checks-reviewed-0.6.1.md#recovers-at-the-reference-size). |
| `ProbationTest.aBoxThatKeepsLapsing…` began its eight pauses at once, and delayed seals in two places | It first waits for the usual lease, and has one delay. | The first pause of 6.7 s met a lease that was stretched to 12.9 s, so only seven lapsed. |
| The helpers of the outside cases in `reports`, `runner` and `deploys` | The same, with `--app-image-dir` for the one layout that their scripts name | [G37](bugs/G37-apps-token-reads-a-boxs-private-folders.md) changed that default. Those in `suspected` and `connectors` need none, and are unchanged. |
| `open-bugs/K39-…` | The same steps, with the pause in `freezer.py` | K6's script shares it. |
| `FailoverIT` and the stores' `Failover` read `status`, `hosts` and `boxes` once after a failover | They wait for the same answers; and `PartialLossTest.aReportOfEveryBox…` bounds the wait | An edge reports an heir that takes 2 s to accept a connection, [until its next survey](bugs/G290-edge-leaves-a-report-standing.md). |
| `StoreContract` could begin with 16 writes at once | One read comes first | Each first call reads the cluster object. Over 0.4 s apart, one read ends another as its resend, which is a failure that the product's callers retry. |
| `OnDemandAppTest.aLapseGivesWaitingRequestsBack…` sent a request straight after `thaw()` | It waits until the traffic thread has thawed | The request could overtake that task, and was rightly given back. |
| `StartQueueTest.aFullDiskTurnsAway…` named the image `x`; `theWantedAppsOfAHungRegistry…` counted runs | The image is `absent`; it counts fetches, and allows no run | The box now asks whether an image is at hand, and fetches before it launches. |
| `ContainerImagesIT.aSlowFetchIsNotHeldAgainstTheApp` ran `status` while the registry was stopped, and then waited 7 s | It waits for skopeo to start, and then 7 s | By reading: slow commands could use up the 20 s that a registry has to answer. Stopped for 21 s, it does fail the test with "no result within 20 s". The log of its one failure was lost, so another cause is not ruled out. |
| The helper of `suspected` gave every edge `TOKEN fleet` | It gives an older release's edge the bare token, as it first did | The edge of 0.5.0 in G19's script did not come up with the scope. |
| `TestCluster.serving` took a settled status for the present | It settles again if nobody serves and the roster has changed meanwhile | In `LostAppsTest`, balancing began a handover while the status was being read. |
| `QuietMomentTest`'s three tests of a long drain at the box, its `aLullLeavesItsHeldPollsTimeForTheMove`, and the script of F248 | `ProxyTest.butTheHoldBeginsAnew…`, and `aHandoverThatDragsOn…` with a long drain too | They demanded that the box fit its wait to the edge's hold, which [no longer runs meanwhile](bugs/G218-quiet-moment-outlasts-the-edges-hold.md). `requestsThatWaitForTheMoveLeaveTheAppItsPlaces` resends as an edge does. |
| `DeployTest`: `aDeployWithNoKeysRunsWhatWasSetOnTheImageThatItHas`, and `evenIfWhatWasSetHasServedMeanwhile`, which was expected to fail | `aDeployWithNoKeysTakesWhatTheTagNamesUnlessThatWasRolledBack`, `namingTheImageUndoesARollback` | Both were new in 0.6.1, had no rollback, and forbade the look-up that the manual of 0.6.0 promises ([G221](bugs/G221-deploy-of-a-set-undoes-a-rollback.md)). |
| `DeployTest.theRepeatOfADeployWithNoKeysHearsThatTheSetWasTakenBack` and `DefinitionModelTest`: a deploy with no keys succeeds once a take-back has been reported | It succeeds only after another change. | That success was [G146](bugs/G146-lost-answer-hides-a-take-back.md). |
| `DeployTest.aMoveThatWasOnlyAnnouncedBringsNoRunBackAnHourLater`, expected to fail | `FailedDeployTest.aMoveThatWasOnlyAnnouncedBringsNoRunBack`, after a second too | It stood in for the announcement with the call that ends a run. The new one gives the real order. |
| `KnownGapsTest.aRestoreIntoTheEmptiedTarget…`, which repeated `restore` until it succeeded | `RestoreBesideItsFleetTest.nodesThatStartThereMakeNoSecondFleet`, which runs it once | It is now refused ([G185](bugs/G185-restore-into-an-emptied-target.md)). |
| A campaign's operator repeated plain `recover` for ever in a fleet with rides of 24 h | It adds `--none-cut-off` once the faults are over, when that is true | The refusal is promised. Such fleets were meant to get no damage, but an unfinished move turned their harmed beats into lost objects. They keep that damage. Seeds 9209134, 9210114 and 9211878 failed `Recovers` at 6c5d6877, and pass there with only this change. |
| `LossInAnInterruptedMoveTest.theTargetIsEmptied` always emptied the target twice | It does so only when a command says to | It now follows the messages, and covers a restore beside leftovers. |
| `KnownGapsTest.aDistantBoxThatMustReconnect…` | `DistantBoxTest` | Its box was near the store until the outage ended, so nothing could know its distance. The new one has the same four round trips, at five phases. |
| `DoctorTest.soItIsBehindAProxyThatHidesItsName` | `HttpBucketTest.minioIsKnownBehindAProxyThatHidesItsName` | Its fake store had a name and no other header. A real one is known by its ids. |
| K40's script, whose worker killed itself | Its handler throws. The kill is in `ReplyEndingsIT`, once the box has found the worker. | On a busy machine the box could now find that worker in time, and the script would pass now and then. |
| `DefinitionsHold` took any awake run of the slot for the one that a deploy found | Only a run of the present owner; and `FailedDeployTest.itComesBackThoughAPausedBoxStillHasARunOfAnotherVersion` | At seed 9218293 of 6c5d6877 it took a dead owner's frozen trial, and so forbade the return of the run that the deploy had ended. That seed passes with only this change. |
| `FormatTest`'s binding had a death with `survivors` and `retried` | The same without them | They went with [the retrials](bugs/K70-innocent-app-is-held-back.md), and no release wrote them. |
| The outside case `apps/library-never-ends-a-stuck-open`, whose paused JVM must rejoin | The same, with `whenAppsDoNotClose(apps -> Runtime.getRuntime().halt(70))`, which is 0.6.0's default | The kernel now kills such a JVM ([U2](bugs/U2-paused-library-jvm.md)). |
| `KnownGapsTest`: the cases of F56 and N4 struck after fixed waits | The throttle follows a withdrawal; the seal is forgotten as the cut ends | They hung on the phase of a beat. |
| `HotAppTest` on one seed | Eight seeds: none moves the app or opens a third slot, and one at least tries | On three of those seeds the older code made no try either. |
| `GrowingCatalogTest.aLostBufferBringsBackNoDeletedApp` recovered with no flag | With `--none-cut-off` | Its set-up now takes 25.4 s, and after 25 s with no box `recover` asks for that. |
| `StateFollowsApp` refused a move that carried the mark "lost" of an app with no commit | It accepts that if the old slot has the same mark; and `RollbackTest.anAppWithNoCommitThatIsInDoubtStaysLostThroughAMove` | In seed 9209916, `recover` had made the mark. A move that dropped it would start a doubted app empty. |
| `BystandersUndisturbed` blamed any waiting `HandOver` for the close of its slot | Not if the slot closed because a call hung, the box had said so, and its path was truly faulty; and `ReleaseThroughTheBeatTest.aSharedSlotLeavesThoughAnOrderToHandOneAppOverWaitsInIt` | In seed 9217269 the order was waiting because the box could not answer it. |
| The same checker let a slot go from a faulty box that said `stuck` | Also from one that names that very slot | That is the fix of [N23](bugs/N23-one-key-hangs.md). |
| `ReservationTest.howeverLargeTheImportWas` reserved for two million rows | It checks that an import's reservation is the shortest, and the test of its death kills both of its threads | A reservation no longer takes a number of rows (K74). |
| `DefinedRunTest`: a command's `oom_score_adj` is 500 | It is 1000 as it starts | K71. |
| `UpgradeIT.appsStreamsAndCommitsOutlastRepeatedUpgrades` waited for the first process to become `dash` | It waits until the first edge has no TCP socket, and neither node a zombie | N28's fix removed the shell. |
| `DefinitionModelTest.aBuildThatWasRolledBackReturnsOnlyByName`, whose model forgot a rollback once another build ran | The same with a set of builds, two more actions and 80 steps | The model had the mistake of [G400](bugs/G400-second-rollback-forgets-the-first.md). |
| `BindingListingTest.aQuietFleetReadsNoBinding`, whose apps committed unasked | The same limit of none, with apps that do not | A listing that overlaps a commit has another tag, and the owner rightly reads. Other draws made that happen. |
| K23's expected failure tried eleven numbers of survivors on one seed | 400 survivors on up to 30 seeds | Other draws had all eleven keep the deadline. Seed 3 misses it. |
| `LateDataTest`'s one case, which was expected to fail while the filter was undone | The same as an ordinary test, which also wants the connection ended | [G440](bugs/G440-data-leaves-after-the-lease.md) |
| `TerminationTest`'s three tests, two of them expected to fail | Lines of its tables | The app saves for 3 s, not 10 or 20, which had only made the failures certain. The daemon's script exits from its trap. |
| In `aChildGetsOneSigtermFromSuchAParentBeneathAWrapper` the wrapper held its signal until the app had had one, for up to 60 s | For up to 1 s, as in its neighbours | That made the failure certain, but is longer than the 10 s that a wrapper has. |
| `BlameHasCause` let a hold end only by an order or another box's death | Also if one of its boxes saw its own death while the simulator had it out of touch with the bucket | That is [G450](bugs/G450-cut-off-box-counts-against-an-app.md)'s rule. The checker goes by the true cut, not by the box's word. |
| `HarmfulAppTest`'s app harmed each agent once | Each incarnation once | An agent outlives a stall or a cut, and was then safe. |
| `GuardedDriverTest.norDoesOneThatComesAfterTheUnitHasStopped`, expected to fail | `DriverIT.norDoesOneThatItFinishesAfterTheUnitHasStopped` | The fix is in the unit, whose commands the old test did not run. The new one fails with the old unit. |
| Tests on real processes read a node's log once, and expected a line | They wait for the same line, with `Daemon.awaitLog` | A log lags the replies ([flaky tests](flaky-tests-0.6.1.md)). |
| `LibraryIT.oneThatWillNotCloseHaltsTheJvm` also expected the line that names the app | `LeaseWatchTest.theAppsThatHaveNotClosedAreNamedBeforeTheLastResort` | The halt must not wait for the log, which has 150 ms. |
| `aSlotLeavesABoxWhoseCommitHangs` wanted exactly one unknown commit by the time that its request ended | At least one, and none saved or fenced | The app also commits unasked. That commit is now [answered with the first](bugs/G452-stuck-box-gives-up-late.md), and not later. |
| The scripts for G298 and G404 in `open-bugs` | `ChangeOfHandsIT` | Both bugs are fixed. The first test also wants the app to keep its run, with and without an upgrade in place. |
| `RollbackTest.anEdgeThatHearsOneGenerationFromTwoBoxesHaltsTheFleet`, where no beat lands after the claim | The same, where the store forgets those beats | Such a claim is no longer served (K58), so no edge hears of it. `norIfNoBeatHasToldOfTheClaim` has the old fault. |
| `ContainerFaultsIT.aGuardThatWaitsForItsSealLeavesTheNetworkAlone` used the shared fleet | `CutOffGuardIT`, on its own | It never ended its cut, so every later case failed. The six faults still share one fleet. |
| The import in `backup/deploy-paused-through-a-restore-starts-a-second-copy` | The same with `--start-empty` | Its apps are newer than the backup, so the plain import is refused. Nobody else has checked this pair. |
| `--adopt` in `DamagedCatalogTest` and `DamageIT` | The same with `--start-empty` | The advice has changed ([G460](bugs/G460-adopt-after-a-restore.md)). |
| `CatalogFollowerTest.aBoxReadsOnlyItsSlots…` counted 6 calls | It counts 7 | A new reader reads the spare copy ([G461](bugs/G461-readers-trust-a-head-behind-its-copy.md)). |
| `GrowingCatalogTest.oneChangeAndTheStatusReadAFewPagesOfHundreds` allowed `status` 10 pages | It allows 19 | `status` checks the buffer and eight leaves of the second family too ([G465](bugs/G465-lost-slot-page-refuses-apps.md)). |
| `ChangesInPlaceTest` wanted a box's complaint of lost state to name `apps confirm-lost` | It wants `apps show` | 7c9f1821 moved that advice there, and left this test failing. |
| `DeployTest.aFailedFetchTakesASetBackOnlyIfThatNamedTheImage` | `aFailedFetchTakesNothingBack` | It demanded [G477](bugs/G477-unfetched-deploy-drops-a-secret.md). |
| `FailedDeployTest.withNoVisitorItComesBackAtOnceAndNotAfterARestartOrASleep` took the app to be asleep after 130 s | It also waits until the app is | The model app commits at random, which keeps it awake. With G478's further order, the trace had commits at 54, 99 and 129 s, and one run throughout. |
| `LateDataTest.aRunIsGoneOnlyOnce…` and `thatDataHasTheStopTimeoutToLeave` demanded a wait and a reset at a run's end | `aStoppedAppsDataArrives…` demands all the data. `LateWritesIT.likewiseAcrossAPlannedMove` is expected to fail again. | That reset was undone ([G560](bugs/G560-stop-drops-flowing-data.md)). |
| `LateWritesIT.likewiseIfTheBoxRestarts…` got its reset from a SIGTERM | It gets it from a lost lease, and then restarts the box. It asserts the same. | A clean stop now resets nothing. `likewiseIfTheBoxGetsSigtermDuringTheCut` has the old fault, and is expected to fail. |
| `LateDataTest.unlessItResumes` thawed after a minute, and was expected to fail | It thaws once a guard has looked at the held socket, and demands all the data. `aStoppedAppsDataOutlastsALapseOfAnyLength` has a long lapse. | The minute only waited for a look, and would race the kernel's timeout ([G561](bugs/G561-lapse-drops-a-stopped-apps-data.md)). |
| `DeployTest.anAppStaysWhereItIsWhileTheBoxThatItGoesToFetches` and `itDoesNotMoveIfThatFetchFails` | `DeployToAnotherPoolTest.aVisitorIsServedDuringTheFetch` and `itDoesNotMoveIfThatFetchFails`, expected to fail in their last assertions alone, and `DeployTest.anAppReturnsToItsPoolIfTheBoxThatItWentToCannotFetch` | They tested an order that went with the fix of [G478](bugs/G478-deploy-to-another-pool-refuses-visitors.md). |
| `DeployTest.aTagThatIsSetAgainDuringAStartIsLookedUpAgain` | The same, expected to fail | Both fixes of [G481](bugs/G481-tag-set-again-during-a-start.md) are undone. |
| `DeployTest.unlessADeployOfJustThatHasFailed` and `DefinitionModelTest.aTagThatIsSetAgainDuringAStartLosesNoBuild` | `DeployTest.aSetOfOnlyTheImageDuringAStart…`, for the fallback and the rollback | They tested the version that G481's second fix made for a repeat. |
| `testing/open-bugs/G552-restart-cuts-an-acknowledged-upload.py`, expected to fail | `ChunkedUploadTest.andForOneThatWasAcknowledgedThoughItsSenderHasLeft` | [G552](bugs/G552-restart-cuts-an-acknowledged-upload.md) is fixed. |
| `ContainmentTest.aLoopThatIsLateMakesOneConnectionAtATime` sent two requests together | It forwards them in one pass, and asserts the same | It [raced](flaky-tests-0.6.1.md#a-late-loop-that-was-not-late). |
