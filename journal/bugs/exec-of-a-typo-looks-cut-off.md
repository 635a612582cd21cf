# `apps exec` of a missing program looks like a call that was cut off

**Found by** an independent test that hosted real programs, with the script `exec-of-a-typo-looks-cut-off`. **Fixed.**

**How it showed.** The command exited 255, which means that the program may have run in part.

**Cause.** That is also runc's status when it cannot start a program, and the box passed it on.

**Fix.** The runtime writes a pid file once the command has started. A status of 255 with no such file becomes 127, as in a shell. A command's own 255 stays.

**Cost.** One small file in the sandbox's memory for each command under way.

**Test.** `ExecIT.streamsWordsAndStatusPassUnchanged`.
