# Tests that failed now and then, on the way to 0.7.1

All of these were on a machine with loads of 100 to 200.

| test | cause | change |
|---|---|---|
| `ExecIT.itKeepsItsAppAwake…` | The JDK's WebSocket client [can miss the end of a connection](bugs/exec-misses-its-cut.md). | The caller pings after a silence. |
| `DialOutIT.requestsAndAWebSocketOutlast…` | It waited for two retired edges by their process ids, 13028 and 24970. So the machine's 32,768 ids were going round once in three upgrades, and the first was probably some thread's by then. No log was kept, so that is an inference. | It and `UpgradeIT` keep handles, which know when a process started. No test takes a thread for a process. |
| `TutorialIT` | `apps create` now shows its progress once it has waited a second for a box, and the page has no such line. | The test leaves progress bars out, and compares all else as before. |
