# F6: an export to a full disk exited 0

**Found by.** An independent test of the catalog.

**How it showed.** Under a quota, `hosts export` wrote a cut file and exited 0. A row cut within its app's name imports as another
app's.

**Cause.** `System.out` and the `PrintWriter` over it both swallow errors.

**Fix.** `Main.run` asks both after every command, and exits 1 with a message.

**Test.** `CommandsIT.anExportToAFullDiskFails`.

**Cost.** A command whose reader has closed the pipe, as `head` does, exits 1.
