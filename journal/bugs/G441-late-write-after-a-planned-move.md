# G441: a write arrives late after a planned move

**Found by** the work on [G440](G440-data-leaves-after-the-lease.md). **Fixed in 0.7.0, on a box that is root, at the third try.**

**How it shows.** A box loses its way to a database, and keeps the bucket. An app writes, and is then drained to another box. When the cut heals, the write arrives, though the successor is serving.
By the code, a restart does the same. So does the death of the guard alone, since the agent seals at once and the filter stays open for the rest of the lease.

**Cause.** A run counts as gone once its processes are, and its sockets outlive those. The filter follows the box's lease, which runs on.

**What was tried.** In 5c23f5dc a run was not gone until its sockets had sent their data, or had been reset after one `--stop-timeout`. That ended the late write for commands.
But it [dropped data with no fault](G560-stop-drops-flowing-data.md), which is worse.

The second try, 02dcb68b, waited for as long as the peer answered, and reset only a socket whose peer had been silent for one `--stop-timeout`. On real processes, with a collector that reads 20 events a second:

| case | without it | with it |
|---|---|---|
| A command's write in a cut, and then a drain or a SIGTERM | arrives late | never arrives |
| A container's, and then a drain | arrives late | arrives late |
| An app sleeps, and its collector is then cut off for 20 s | 600 of 600 events | 68, and a reset |
| An app sleeps, and a visitor comes, with no fault | answered in 0.1 s | in 27 s |

So it trades a late write for a lost one, even where no successor runs. Sparing a sleep does not help, since the app may wake on another box during the same cut.

| not built | why |
|---|---|
| Close a filter for each run as it ends | An app that writes and exits would lose the end of that write at any sleep. |
| An uplink for each container | Each of the above needs it, since all containers share the uplink's sockets. |

None stops a write that waits in the network, or in the database's own socket. Only the generation does.

**Fix.** A run's sockets flow until a successor is due, and for one stop timeout from its end even then. They are then reset, and a container's link is removed.
So a sleep is spared after all: the app wakes elsewhere only after a release, which this box controls, or a seal. An agent whose guard has died shuts the filter before it seals.
[The containers' network](../routing-containers.md) has the design. The price is [G585](G585-box-stop-drops-a-containers-data.md).

**Test.** The `likewise…` tests of `LateWritesIT`. Three of their cases were expected to fail before.
