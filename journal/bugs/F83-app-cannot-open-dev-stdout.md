# F83: an app could not open /dev/stdout

**Found by** an independent test of the operator's everyday mishaps.

**How it showed.** Under a root agent, an app that opened `/dev/stdout` by name, as nginx is often set up to do, got "Permission denied" and could not start.

**Cause.** Opening it checks the pipe's own permissions, and the JDK's pipe was root's alone.

**Fix.** The guard makes the pipe itself, and lets every user write to it (`Pipe`). Only a process that has it, or may trace one that has, can name it.

**Test.** `IsolationIT.appOfAnotherUserCanOpenItsOutputByNameAndStartsOutsideAClosedFolder`. The case and its control pass.

**Cost.** None measured.
