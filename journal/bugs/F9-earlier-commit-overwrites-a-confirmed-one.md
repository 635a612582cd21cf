# F9: a commit that its sender had given up overwrote a later one

**Found by** an independent test of the core, on real processes.

**How it showed.** The agent stalled for 1.5 s. An app sent a commit on a new connection, closed that after a second, and sent the next on a connection that it had
kept. The second got 204, and the bucket then held the first.

**Cause.** Commits were ordered by when the agent *read* them. After a stall it read the kept connection first, and accepted the waiting one afterwards.

**Fix.** A commit is queued only if its connection is still open once the socket has been read to its end. Either the earlier commit was queued before its sender closed,
and so before the later one was sent, or the close is there to be read. That needs no order among connections. Netty stops reading after a short read, so the allocator is told to
read until the socket is empty, and the commit is queued by a task that runs after that. The token is looked up again there, since the run may have ended.

**Options.** Asking the kernel for the socket's state (`TCP_INFO`) is as exact, but only the epoll transport has it. A sequence number from the app would protect no app that exists.

**Test.** `StateApiTest.aCommitThatWasGivenUpInAStallDoesNotPassALaterOne` fails on 0.4.0. The first case (0 of 6 rounds) and its control pass.

**Cost.** One more `read` for each request. An app that closes its connection without waiting for the answer may lose that commit, which was never confirmed.
