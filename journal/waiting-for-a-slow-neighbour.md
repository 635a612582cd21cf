# How long a stopped app waits for a slow neighbour

A slot moves only once all its apps have stopped, and nothing bounds a last save. So an app that has stopped must either stay dark, or serve again and stop a second time.

| Option | Result |
|---|---|
| It stays stopped. | This was [the bug](bugs/late-save-darkens-a-neighbour.md): an app with no volume was dark for 92 s. |
| It always serves again at once. | Not built. Two slow apps would take turns for ever, each starting while the other stops. |
| It serves again after a fixed time that doubles. | Not built. Apps that take 60 s and 100 s would stop several times each, and outlast the box's deadline. |
| It waits as long as its own stop took, if that was slow, and otherwise not at all. | Chosen. |

A second stop costs about what the first did, so waiting that long at most doubles an app's dark time. Whoever serves again took less than half as long as the slowest.
The rounds therefore shrink by half, and are over before the slowest app has waited its own time. Stops vary, so the least wait is 5 s, and doubles with each round.

With dumps of 40 and 8 MiB on an uplink of 5 Mbit/s, the smaller app stopped twice and the larger once, and the drain took 85 s.
A third app with no volume failed none of 182 requests, and the slowest took 10.4 s. That is one run, on a busy machine.

An app whose save was once late could also be stopped first the next time, which would have spared that third app the 10 s. It would stop in an open slot, which `BystandersUndisturbed` forbids, so it was left out.
