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

## Wrong guesses

- That lines outlast every upgrade. A guard with no run gives way to one of the new release, and its lines go with it. The reader is told of the gap.
- That a count would do to match the guard's answers to questions. After an upgrade, the answer to the last agent's question would go to another app's reader. Each question has a random id.
