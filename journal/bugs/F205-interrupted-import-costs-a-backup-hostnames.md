# F205: an import that was interrupted during a backup made it lose older hostnames

**Found by** an independent test of the operator's tools.

**How it showed.** An import got SIGINT just after its commit, while a copy was between its listing and its read of the head. The copy restored without 400 of 3,000 hostnames that were confirmed before it began, in 2 of 2 runs.

**Cause.** The commit moved them from the head's log into pages that the copy had not listed. [F114](F114-recover-discards-pages-of-a-live-backup.md)'s spares followed only after the head.

**Fix.** Before its head, a commit writes the rows that are committed already to the spare of each slot page that it replaces. So a row leaves the log, or its page, only once a fixed key has it.
The commit's own rows still follow afterwards, since it may never land.

**Options.** A repeat of the command could renew stale spares, but nobody need repeat it, and a quick copy overtakes a living writer too.

**Test.** `MixedBackupTest.andThoughTheirWriterDiesJustAfterItsHead`.

**Cost.** One more read and write for each slot page that is folded, beside the page's own write. So such a commit takes one round trip more. Not timed.
