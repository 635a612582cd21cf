# What a customer controls

A box halts on an exception in any of its state machines, because nobody should trust their state afterwards. That was also true of the guard's thread for runs, which reads
what customers choose. So [a process's name](bugs/process-name-kills-the-box.md) could restart every app on a box. This page lists such inputs, where each is read, and what a failure there ends.

| input | read on | bound | an exception ends | fuzzed by |
|---|---|---|---|---|
| A registry's heads, redirects, tokens and errors | A fetch's own thread, after curl | 16 KiB of heads, 10 redirects, 128 KiB of JSON | The fetch | `RegistryFuzzTest` |
| A registry's speed | The same | A minute of silence. Others give way for 10 s, or a standing heir for a minute. | The fetch | |
| Indexes, manifests and configs | The same | 4 MiB, 300,000 tokens, 498 layers | The fetch | `ImageFuzzTest` |
| Layers | tar or umoci, in a jail | 16 GiB, a million files, 10 minutes, 256 or 768 MiB a program | The fetch | |
| An image's command, user, ports and signal | A worker of `DiskWork` | 256 KiB | The run | `ImageFuzzTest` |
| Names in `/proc` | The runs' thread, and the agent's meter | 15 bytes, by the kernel | The run, in the guard | `RunFuzzTest` |
| Counts of processes and descriptors | The runs' thread | 512 processes in a container. A stop searches 8,192 descriptors, and counts the signals of 512 threads. | The run | |
| Output | A thread for each run | 4 KiB a line, 1,000 lines a second | That run's output | `RunFuzzTest` |
| Lookups | A virtual thread each. They pass unread. | 4 KiB, 500 a second, and a share of 1,024 places | The lookup | |
| Calls to the state API | The traffic thread. State passes unread. | The size of a state, and one call at a time on a connection | The connection | `RunFuzzTest` |

An image's `VOLUME`, a volume's calls and archives, and a definition's keys have pages and fuzz tests of their own. The fuzz tests above found no further fault.

## Where an exception stops

| option | verdict |
|---|---|
| Catch everything on the runs' thread | No. The guard could then lose track of a run, and never report it gone, or report it too soon. |
| A thread for each run | No. A box has hundreds of runs, and their order of starts and stops is simple only on one thread. |
| Each run has its own view of the thread (`RunTasks`) | Chosen. Its timers, its answers from other threads, and the orders to start, promote and stop it all know whose they are. An exception there kills that run. |

Killing a run reads nothing that its customer chose. If that throws, the guard still halts, as it does for the lease, the fence and its spare sandboxes.

## Not bounded

- A stop's looks read two files for each process, twenty times a second, on the runs' thread. Plain processes have no limit on their number.
- The limit on an unpacker's memory is for each program. Many fetches at once can still take much.
- A registry may redirect a download to any address off loopback that the box can reach. The box sends no login there, but a private registry that wants none would answer.
