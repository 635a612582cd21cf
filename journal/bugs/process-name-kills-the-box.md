# A process's name killed the guard

**Found by** an independent test of containers and their images.

**How it showed.** In `process-name-kills-the-box`, a container's process named itself `a\rSigCgt:`. When its app fell asleep the guard died, and the box was sealed with all its apps.

**Cause.** `Manners` split `/proc/PID/status` with `lines()`, which also splits at a carriage return. The kernel escapes only a line feed. The name then passed for a mask, and the exception halted the runs' thread.

**Fix.** `Counters` finds every line of the kernel's files, and knows only line feeds. Besides, each run's tasks go through `RunTasks`, where an exception kills that run alone. [What a customer controls](../what-a-customer-controls.md) lists the other inputs.

**Cost.** None was measured. A run on which the box fails loses its time to save.

**Tests.** `OddProcessesTest`, and `RunFuzzTest.aNameChangesNothingThatIsReadOfItsProcess`.
