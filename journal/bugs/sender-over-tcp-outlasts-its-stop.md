# An app that keeps logging and sending over TCP outlasts its stop timeout

**Open.** `HeldPacketsTest.aPacketOfTcpThatNobodyWaitsOnIsNoWait` shows the cause, and is expected to fail. It is what remains of [a bug that was seen with UDP](hung-app-that-logs-is-not-restarted.md). It was not run on a fleet with TCP.

**How it would show.** An app ignores SIGTERM, while a thread writes to its volume and sends over TCP many times a second. It is killed only after 2,048 saves for each GiB of quota, or at its box's deadline. The limits on a job and a start stand still likewise.

**Cause.** A held TCP packet counts as a wait. The keeper cannot tell such a thread from one that saves the app's data through many calls to a database, and killing that one would lose data.

**What would help.** A connection on which nothing ever comes back could count as one-way. That needs a table of connections, and misses a thread that posts its metrics over HTTP. It was not built.
