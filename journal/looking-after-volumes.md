# Looking after volumes

**Problem.** Operators must snapshot, restore, import, back up and delete a volume while its app runs. Any command may be paused or killed, and so may the app's box. The
[protocol](volume-protocol.md) lets only an opener write the head, and a collector deletes whatever a head has left behind. A busy app replaces the head about 15 times a second.

## The decisions

| question | chosen | instead of | why |
|---|---|---|---|
| Who changes the head | The owner, if it has the volume open. Otherwise the command, on the head that it read before it asked the owner. | Always the command | It would end the app's run for a snapshot, and a read and a put take longer than a busy app leaves between saves. |
| | | Always the owner | A stopped fleet has none, and an order that meets a claim is dropped. |
| How the command learns the outcome | From the head: every edit lists a snapshot with the command's id | An answer in the binding | The snapshot is in the same put, so it also makes a repeat harmless, and is the way to undo. |
| Where an upload waits | In the volume, under an opening 1,024 ahead | A new volume, and a change of the app's record | The snapshots, among them the one to undo it, would stay with the old volume. |
| | | A reservation in the head | To write it would shut the owner out, and a killed command's would need a timer. |
| Hourly snapshots | Of the version before the hour's first change | Of the version after it | After a long quiet, that would miss the last work and have the accident. It needs no timer either. |
| Retention | A count for each kind | An age | Counts add up to the 64 that a head lists, and a volume that seldom changes keeps its history for longer. |
| A consistent copy | Follow the head, keeping the objects that versions share. Ask for a snapshot after three misses. | Always a snapshot | A backup would write for every app, and could not use a key that only reads. |
| A backup's form | The root and its objects, as stored | A tar archive | A copy that is overtaken would have to begin again. |
| Objects that are restored | New names, and a new index | Their old names | A delete of the old name may still be on its way. |
| Export | Fetch to a temporary file first | Stream from the bucket | A database that was written at random would fetch each object up to 256 times, and a pipe cannot begin again. |
| Reading tar | Our own reader and writer | Commons Compress | By its documentation and our memory of it, not by trial: it takes an archive that is cut between two members for whole, turns names into text, and writes no holes. |
| Deletion | A note in the bucket, written before the app's record is dropped | A step of the app's row in the catalog | A `volume-bucket` that is away would hold the app's hostnames, and the row would have to last for the late sweeps. |
| | | Sweeping every volume that has no app | A restore of an older backup would then delete the newer customers' files. |
| One app's restore | Stop it by marking it as awaiting an operator | Swap its parts while it runs | New code would migrate the old database in between. |

All the alternatives lost on paper. One design was built and removed: owners restored through their own draft, until e616c6cd. An edit does the same for both owners and commands.

## How it was checked

`volume.pml` got an operator, and `sweep.pml` is new. Without each safeguard, whose flag begins with `WITHOUT_`, Spin finds a counterexample:

| flag | what it prevents |
|---|---|
| `A_CONDITIONAL_EDIT` | A paused command replaces confirmed saves, and its snapshot lacks them. |
| `REFUSING_AN_OVERTAKEN_UPLOAD` | The head names an upload that collectors have been let at. |

The first `sweep.pml` kept restores away from an app that had a note. [Tombstones](deleting-volumes.md) have replaced that.

The simulator got operators who edit and import beneath the owners, and hourly snapshots. After the fixes below, 10,000 fresh seeds passed. It catches four new planted bugs.

## What was wrong at first

- **A note went too soon.** The code removed a restored app's note after an hour. The model found that in 18 steps, once notes could go.
- **An edit that lost to an opening left its objects until the next one.** Both had the same number, and the collector went by serials alone. That failed `NothingLeft` in 3 of 6,000 fresh seeds.
  The collector now also takes what has the head's opening and another token.
- **A periodic snapshot was named by its second alone.** In one fresh seed an owner dropped one and took another of the same id, under a reader. The id now has the count of heads too.
- **A volume that was minutes old got a daily snapshot** at its second opening, which kept what its app then deleted. A test of the keeper caught it. The first guess was that cleaning had caused the snapshot. It could have, so only the app's own
  changes count now, but that was not the cause. The head now says when the volume was made, and its first hour has no periodic snapshot.

## What it costs

These copy one file of 1 GiB, over plain HTTP, to and from the stand-in store at its reference profile. Each is one run, with no start-up cache, while other work kept the
32 cores at a load of 60 to 110. So go by the CPU, and read the times as upper bounds.

| | calls on one thread, at a load of 107 | on four, at a load of 70 |
|---|---|---|
| `volumes import` | 20.6 s; 13.4 s of CPU | 15.8 s; 14.0 s |
| `restore --app` | 22.6 s; 15.3 s | 12.9 s; 14.1 s |
| `volumes export` | 12.1 s; 12.1 s | 6.7 s; 11.5 s |
| `backup` | 13.1 s; 10.7 s | 5.3 s; 9.4 s |

In an import, the threads that call the bucket took 5.3 s of CPU together, since each put is hashed for its checksum and again for its signature. One thread would thus stop near 200 MiB/s.
The thread that unpacks took 1.5 s, which allows about 700 MiB/s. Most of the rest is the JVM's start and its compiler. With four threads each was a tenth busy, and the stand-in store was
the limit. Neither a real link nor 10 GiB was measured. The heap was capped at 512 MiB.

## What remains

An independent test found [more faults](hosting-with-volumes.md), in sweeps, moves and `volume-bucket`.

- A killed import's objects stay until the next import, 1,024 more openings, or the app's deletion.
- `volumes restore` needs the head and its list of objects. If either is lost, only a backup or an import helps.
- A restore of the whole fleet uploads every volume while the fleet is stopped, even those that have not changed.
- `export` and `import` have no call in the API, whose bodies are limited to 64 KiB. Up to 10 GiB would also pass through the thread and the heap of an edge that carries visitors.
