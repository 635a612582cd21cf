# An app's output, across boxes

**Problem.** A trial of hosting real programs found that a customer could learn only "exited with status 1". The cause was in the log of whichever
box had tried the app, and failing apps move: WordPress was on its second box within 30 s. An app that wrote over 1,000 lines a second was also made to wait, in silence.
A Node server with 20 lines a request fell from 267 to 59 requests a second.

A [first form](logs-and-usage.md) was built in f4db03ba and removed in a49633c9. It read only the present box. Its choices of the guard's memory, of an edge as the reader and of a long poll stand.
The options in the tables below were weighed on paper, and only the chosen ones were built.

## Finding the boxes that an app has left

| option | against |
|---|---|
| Write a failed run's last lines to the bucket | They would outlive the box. But a crash often prints a secret, and the bucket is promised none. A wave of crashes would also load the bucket. |
| Use the binding's list of boxes on which the app did not start | It lacks a run that crashed after serving, and an operator's move. |
| Have each edge remember the owners that it saw | A new edge knows none, and edges would disagree. |
| Ask every box | 600 handshakes for one command |
| **A box tells the edges when an app that ran there leaves** | One small message for each move. A new link gets the box's last 256. |

A generation belongs to one box, so a line's generation and its position there order all of an app's lines. The cursor is that pair. The edge asks the owner and each
box that has told of a later stay, latest first, and takes the earliest lines. So an app that leaves and returns between two reads loses nothing, where the first form could only mark a gap ([K81](bugs/K81-gap-in-logs-is-misplaced.md)).

The guard writes a last line when the app leaves. A reader that turns from a box without having seen that line marks a gap, so a drain makes none and a death makes one.
A box that died has told of no stay. If it came and went between two reads, the slot's generation shows it, unless the app changed slots too.

Questions travel on a connection of their own, called a *call*, with its own thread. The link carries vouches, and one page would fill a slow link for as long as an edge waits before it suspects a box.

## Beyond the rate

| option | against |
|---|---|
| Make the app wait, as before | Its visitors get 503. |
| Drop the newest lines | The lines that say why it crashed are the newest. |
| Queue them, and drop the oldest | Every line is then seconds late, and each is an object. |
| **Count them, and hold only the last 100** | Those come up to a second late, or at once if the run ends. |

Dropped output is counted a read at a time and makes no garbage, since a collection in the guard delays a freeze. For the same reason, an app's kept lines are packed in one array.
One thread polls a run's two pipes, so telling the streams apart costs no second thread. A spare sandbox now has none.
The reader keeps the guard's priority: at a lower one it could hold up a collection, and with it a freeze.

Apps' lines have their own room in the log's queue. Otherwise one burst would push out the guard's warnings.

An early run's output still waits in its pipes, which hold 64 KiB each. A run that fills one loses its head start, and no line.

## Measured

`python3 -m bench.logs --apps N` gives these, with the reference store. The 32 cores had a load of 100 to 140, so they are rough. Each is a median and a worst, in seconds.

| | 40,000 apps | 1,000,000 |
|---|---|---|
| From the app's write until `apps logs -f` has printed it, for 400 lines | 0.017; 0.041 | 0.017; 0.055 |
| `GET logs?since=...` | 0.036; 0.067 | 0.038; 0.076 |
| `GET logs?last=100`, which first reads the catalog's head | 0.20; 0.72 | 0.20; 0.47 |
| `apps logs`, with its JVM's start. It reads no catalog. | 1.8; 1.9 | 2.5; 2.7 |
| A request that writes a million lines | 0.05; 0.07 | 0.06; 0.10 |

In 0.6.1, a request that wrote 10,000 lines to a container's output took 8.4 s. It now takes 0.2 s.

A request that writes nothing meets no new code. With one line for each, the guard's CPU for a request rose from 268 µs in 0.6.1 to 333 µs, while the agent and the edge took about 1,850 µs.
That is 3%. These are medians of four rounds of 2,000 requests, one at a time, with the two releases taking turns at a load of 70 to 100.

## Wrong guesses

- That lines outlast every upgrade. A guard with no run gives way to one of the new release, and its lines go with it. The reader is told of the gap.
- That a retired agent could leave a question to its timeout. An edge's kept connection to it then waited 4 s, and marked a gap for a box that had the lines.
- That a count would do to match the guard's answers to questions. After an upgrade, the answer to the last agent's question would go to another app's reader. Each question has a random id.
