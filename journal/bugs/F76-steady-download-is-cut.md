# F76: a slow, steady download was cut off

**Found by** an independent test of HTTP.

**How it showed.** Downloads read at 16 and 8 KB/s were cut after 60 s as stalled.

**Cause.** Progress meant that the kernel had asked for more, which it does only after a third of its 4 MB has gone.

**Fix.** Before cutting, the relay asks the kernel (`TCP_INFO`) when it last sent data and got an acknowledgement.

**Other options.** `TCP_NOTSENT_LOWAT` would cost every fast download more wake-ups. Not built.

**Test.** `SlowClientTest.aSteadyReaderOutlastsTheStallTimeoutThoughTheKernelAsksForNothing`.

**Cost.** One system call a second for a connection that looks stalled. A client so slow that its own kernel opens no window for 60 s is still cut.
