# A live SQLite file can show unsaved bytes to a reader that passes for SQLite

**A stated limit.** `UnfinishedWritesTest.norDoesOneThatOpensItJustAsSqlitesWritersDo` shows it, and is expected to fail.

The kernel copies a cached write into its page, unlocks the page, and only then asks the keeper. Until the keeper has taken the write, the counters are clean. A reader of that page who
takes no lock can see the new bytes meanwhile, and its reply passes. If the box then dies, an heir has the old bytes.

So only SQLite's writers are cached, and [other readers go past the cache](../volume-gates.md#readers-without-locks). These are left:

| a reader with no lock that | why the keeper cannot help it |
|---|---|
| Opens the file with `O_RDWR` and `O_NOFOLLOW`, as SQLite with `nolock=1` does | The kernel keeps the locks, so the keeper is sent the same requests as for SQLite. It must cache both or neither. |
| Maps the file | A mapping is the kernel's cache, whatever the keeper answers to the open. |
| Opens a database with `O_NOFOLLOW` while it has a WAL, and still reads after it has changed to a rollback journal | An open file cannot be made direct later. |

To cache neither makes SQLite's reads 3 to 13 times slower.
