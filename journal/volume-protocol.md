# A volume's head and its objects

**Problem.** An app's files must follow it through a bucket alone, and no write that was confirmed may be lost. A reply waits for its writes, so a
save should be one round trip. An owner or a collector may pause anywhere, for any time, and must then do no harm. A prototype had shown that one
conditional put of a head can do this. It had no snapshots, no way to find garbage but its own memory, and no model.

## The decisions

| question | chosen | instead of | why |
|---|---|---|---|
| How a save commits | One put of the head, which carries the objects that are still on their way | An object, and then the binding | In the prototype two puts in a row took 124/356 ms at p50/p99, and one took 57/191 ms. Saves also stay out of the bindings' budget. |
| | | A numbered log | Once collection has deleted an entry, a paused writer can create it again, and be told that it has saved. |
| What may be deleted | Whatever was made before a head and is not named by it | A grace period; counts of references | No later head can name such an object, so the rule needs no clock, lease or order. Owner, heir and outsider all use it. |
| How a head names 20,000 objects | A base list in an object, and up to 128 changes | The whole list | It would add about 100 KB to every save. With 20,032 objects and 64 snapshots the head is under 4 KiB, besides the file system's root. |
| | | Leaving it to the file system's index | A collector would have to parse every snapshot's index, and a bug there would delete data. |
| An object's name | Opening, serial, the opening's random token, and length | A hash of its content | A late delete would hit a newer object with the same bytes. |
| | | Opening and serial | A bucket that goes back repeats them with other bytes, which a cache would then serve. |
| A volume's name | A random id of its own | The app's id | A deletion's late sweep would reach a volume that was restored for the same app. |
| A snapshot | An object with the root and the whole list | A chain of differences | Dropping one is then one edit of the head. Its id sorts after all that it names, so an owner can delete newer objects without reading it. |
| A missing object | Lost only if a head that is read afterwards still needs it | Pins for readers | A standby or a backup writes nothing, and one that dies holds nothing back. |
| Checksums | One for each page, over the id and the page's number too | One for each object | The cache holds the same bytes, and checks only what it reads. |
| The lease | Asked before every copy of a head's put | Asked once for each save | It fell out of making the lease a kind of request permit. Safety needs neither: the model has no lease. |
| Transfers | A queue beneath the retries, with one waiting copy of a call | Permits above them, as for bindings | A permit would be held while it crosses to a volume's thread, so one stuck volume could keep them all. |

Only the first row's alternative was built. The others lost on paper.

## How it was checked

The classes were written first, since the file system was waiting for them, and the model right after. The model found nothing in them.

**The model.** The first version let each edit, put and delete be a step. It had 12 million states with two owners and one object each, and did not
finish with two. Letting the bucket and the collector always do their worst gained nothing by itself (12.6 million, with a reader). Making a save and the edits before it
one step gave 129,000. Without each safeguard, whose flag begins with `WITHOUT_`, Spin finds a counterexample:

| flag | what it prevents |
|---|---|
| `OPENING_BY_A_WRITE` | The old owner goes on saving after the heir has read the volume. |
| `A_CONDITIONAL_OPENING`, `A_CONDITIONAL_SAVE` | A late put replaces a confirmed save. |
| `REFUSING_A_HIGHER_GENERATION` | A paused opener takes the volume back. |
| `THE_OPENERS_TOKEN`, `COMPARING_THE_HEADS_BODY` | Somebody takes another's put for their own. |
| `CARRYING_UNSENT_OBJECTS`, `UPLOADING_WHAT_WAS_CARRIED` | The head names an object that is nowhere. |
| `A_SAVE_BEFORE_DELETING` | The save that drops an object is refused, and the object is gone. |
| `SPARING_A_SNAPSHOTS_OBJECTS`, `READING_THE_SNAPSHOTS` | The owner, or a collector, empties a snapshot. |
| `SPARING_NEWER_OBJECTS` | A collector deletes an upload that the next head will name. |
| `A_LISTED_SNAPSHOT` | A restore names objects that were already given up. |
| `A_READ_AFTER_THE_MISS` | A reader calls a collected object lost. |

**The simulator.** The first 1,000 seeds passed. In the first campaign of 30,000 fresh seeds, 3 failed, all in `SavesKept`, and the checker was at
fault. An owner closed during a restore, the checker forgot the order, and the put then landed, as a put with an unknown outcome may. With the order
remembered, 40,000 more fresh seeds passed.

Of 22 planted bugs, 21 were caught at first. The other is a collector that passes over a snapshot which it can no longer read. That looks harmless, since the snapshot was
dropped. But it may have been restored first, and then its objects are live. No mix of faults reached that in 4,000 seeds. With a fault that aims at it, seed 16 does.

**Real processes.** `KeeperFaultsIT` kills, pauses and overtakes keepers under SQLite, beside a collector that never rests. Its first version held one reply at a
time. It lost nothing in 40 runs with 96,047 confirmed records, and caught a planted collector that takes newer objects. But it passed a planted save that confirms changes which came
during its put. With many replies held, it fails on that at once. That version lost nothing in 30 runs, with 41,686 confirmed records and 1,011 collections.

## What it costs

These are from `python3 -m bench.volumes`: SQLite in WAL mode updates a random row, through the real keeper and the store's reference profile over TLS. No agent or
container took part. Other work shared the 32 cores, with a load of about 20 for the two smaller cold volumes and of 60 to 195 for the rest, so read the times as upper bounds. A put alone takes 50/200 ms.

| | measured | target |
|---|---|---|
| A lone write, p50/p99; its requests | 63/264 ms; 1.04. An earlier run had 61/224 ms, and one at a load of 46 had 57/213. | 60/220 ms; 1.15 |
| 32 writers | 141/425 ms, 203 a second; 0.10 requests each | The prototype had 112 to 133 ms at p50, with no TLS. |
| From an empty cache to the first confirmed write, p50: 10 MB; 1 GB; 8 GB | 190 ms; 293 ms; 612 ms, at a load of 170 | 450 ms |
| Stored over live bytes: at worst while 50 MB is rewritten four times; 30 s later | 1.87; 1.74, since [cleaning](volume-file-system.md) starts at once. Before that, 2.27; 1.75. | under 2 |

Thirty-two writers settle into two groups, each of which waits out the other's put and then its own.

**The compiler was the bottleneck, not the protocol.** The keeper began with an agent's flags, which leave the optimising compiler off. Only that compiler uses the CPU's
instructions for AES, SHA-256 and MD5. These ran side by side, at a load of 25 to 55, while the client still used the JDK's TLS:

| optimising compiler | a lone write; its CPU | 32 writers | cold, 50 MB, p50 | settled anonymous memory |
|---|---|---|---|---|
| Off | 67/199 ms; 12.7 ms | 167/596 ms | 2,237 ms | 75 MiB |
| For everything | 57/226 ms; 6.8 ms | 130/367 ms | | 93 MiB |
| **For ciphers and digests** | 57/213 ms; 4.7 ms | 132/327 ms | 253 ms | 92 MiB |

## What was wrong at first

- Closing a volume dropped its queued deletes, and the collector runs up to a minute after an opening. So an app that is never awake that long would have left garbage
  at each sleep. `closeAndTidy` collects if anything is owed.
- Unsent objects were bounded by bytes alone, so tiny ones could pile up by the thousand. They are bounded by number too.
- A head may name the cleaner's object though it never lands, and heirs called that a loss. [An independent test](volume-file-system.md#an-independent-test) found it.

## What remains

- A head that goes back is noticed only if [somebody tells the heir](forgotten-saves.md). That takes a store that breaks its contract.
- Against an old owner that ignores its lease and saves without a pause, an opening needs several tries, and has no bound.
- A volume whose manifest's base is lost cannot be opened until it is [restored](bugs/X14-lost-list-stops-a-restore.md). A lost snapshot keeps older objects from being collected until it is dropped.
- An heir puts the carried objects again, and reads back each that was already there.
- With versioning on, the bucket keeps every head until its old versions expire: about 100 KB for each save of a busy database.
