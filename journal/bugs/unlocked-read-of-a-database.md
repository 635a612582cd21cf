# A SQLite database that is read without its locks shows unsaved bytes

**A stated limit.** `UnfinishedWritesTest.norDoesOneThatReadsADatabaseWithoutItsLocks` shows it, and is expected to fail.

The kernel copies a cached write into its page, unlocks the page, and only then asks the keeper. Until the keeper has taken the write, the counters are clean. A reader that
takes no lock can see the new bytes meanwhile, and its reply passes. If the box then dies, an heir has the old bytes. Bytes that were written into a hole and refused for want of space
stay readable in the same way, until SQLite rolls the transaction back.

Every other file gets direct I/O while it is open for writing, which closes both. A file with SQLite's header that is opened for reading and writing does not, nor do its `-wal`, `-shm` and `-journal`.
SQLite reads no page that is being written, and a copy that ignores its locks can be torn on any disk. With direct I/O, each page that SQLite reads would be a call to the keeper.
[The measurements](../volume-gates.md) say what that costs.
