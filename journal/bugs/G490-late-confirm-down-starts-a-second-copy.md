# G490: an abandoned `confirm-down` started a second copy

**Found by** an independent test of the core (`abandoned-confirm-down-starts-a-second-copy`). 0.6.0 has it too.

**How it showed.** A site lost power, and the operator's `confirm-down` went to a paused edge. They gave it up, and repeated it. The site came back, and later lost its uplink.
The edge resumed, and confirmed the new life down. Two copies of the app ran.

**Cause.** The call took whatever was unconfirmed at its first read, however late that came. Only changes to the catalog knew when they were given, and whether their sender still waited.

**Fix.** Both facts are now a `Sender` in the context of every command and call. `confirm-down` is dropped if its sender has gone, and refuses a departure that is later than itself.
Past 25 s by its own clock it refuses any, so a step of the store's clock cannot let an old word through.

That cost a refusal after any wait of over 25 s, and a wait before the command was parsed still left no trace: a `confirm-down` in a queue could start a second copy.

**Fix, in 0.7.0.** The command names the incarnation. That one is off for good, so the word stays true however late it comes, and `confirm-down` no longer looks at any clock.

**Test.** `LateFleetCommandsTest.aWordAboutOneLifeOfABoxDoesNotConfirmALaterOneDown`, `norDoesItAfterAWaitInAQueueThatLeftNoTrace` and `aCallThatWasGivenUpChangesNothing`.
