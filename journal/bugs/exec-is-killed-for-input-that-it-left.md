# A command of `apps exec` is killed for input that it left unread

**Found by** an independent test of the clients, with the script `exec-is-killed-for-input-that-it-left`. **Fixed.**

**How it showed.** A script read one line, closed its input while more was coming, and was to write 20 files. Five of five wrote none, and their caller got 141 as the command's own status. So were 4 of 75 `head`s cut short.

**Cause.** `runc exec` copies the input through a pipe of its own, and passes on every signal that it gets. Its write to the broken pipe raised SIGPIPE, which it sent to the command.

**Fix.** Before the first byte of input, the box opens a spare reader on each pipe that the runtime writes to (`SpareReaders`). The pipe then fills and waits, as it does for a command that is slow to read.

**Considered, and not built.**

- `runc exec --detach` hands the pipes over directly, but then nobody is the command's parent, and its status is lost.
- The container's init could hold the input open. Its command line would repeat the command's, so `pgrep -f` and `pkill -f` would find it.
- With SIGPIPE blocked in runc, the command would inherit that mask.

**Cost.** The first input waits for the runtime to fork, and for up to 10 ms more. Not measured.

**Test.** `ExecIT.aCommandMayLeaveItsInputUnread`.
