# F21: the SQLite example saves a bad disk block over good notes

**Found by** an independent test of apps, which zeroed one block of the local `notes.db`.

**How it showed.** The next save uploaded the spoilt chunk as a change, and deleted the good one. The heir could not read notes that had been acknowledged.

**Cause.** Each save read the whole file back from the disk, and took every difference for SQLite's work. SQLite keeps no checksums.

**Fix.** The database is open in memory, and a save serializes it. The disk holds only chunks, each checked against its name. `PRAGMA integrity_check` before each save was the other
idea; it cannot see damage inside a note.

**Test.** `SqliteExampleIT` spoils a block of every cached file midway.

**Cost.** The example needs Python 3.11, and keeps two copies of the database in memory. It already read all of it at each save. Time was not measured.
