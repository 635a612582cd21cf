# An app that kept logging and sending over TCP outlasted its stop timeout

**Found by** the author of the fix for [the same bug with UDP](hung-app-that-logs-is-not-restarted.md). It was not run on a fleet with TCP.

**How it would show.** An app ignores SIGTERM, while a thread writes to its volume and sends metrics over TCP many times a second. It was killed only after 2,048 saves for each GiB of quota, or at its box's deadline. The limits on a job and a start stood still likewise.

**Cause.** Every held TCP packet counted as a wait.

**Fix.** Each outgoing packet says how much has come back. After eight small ones with new data and no answer, a connection counts as one-way until something comes (`OneWayStreams`). Its packets are still held, but are no wait.

**What cannot be fixed.** A thread that posts its metrics over HTTP does wait for each answer. It writes, sends, and waits, exactly as one that saves the app's data through calls to a database, and killing that one would lose data.
Both get the same bounded excuse.

**Cost.** A table of at most 256 connections for each run.

**Tests.** `HeldPacketsTest.aPacketOfTcpThatNobodyWaitsOnIsNoWait` and `anyOtherIs`. The first used to send a `connect` that does not block. That is how Go and Node wait for a database, so it must count.
