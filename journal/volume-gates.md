# Holding packets, and writes that show too early

Figures are from `python3 -m bench.volume_packets` and `python3 -m bench.volume_files reads`, with the store's reference profile. Other work shared the machine's 32 cores, at
a load of 21 to 30 for the packets and about 100 for the reads, so compare them only within a row.

## Packets

**Problem.** A reply waits for the app's earlier writes. But an app also tells the outside by mail, webhooks and its own connections, and a worker acknowledges a job that it has just written down.

A rule in the container's network namespace queues all that leaves by any link but the loopback, so lookups of names too. The volume's own thread gives the verdicts.

| question | chosen | instead of | why |
|---|---|---|---|
| Who gives verdicts | The volume's thread | The guard | A flood of packets would spend the CPU of the process that must freeze apps in time. A dead keeper gives none, so the gate fails closed with no code. |
| How the rule is made | 60 lines of netlink | libnftables; `iptables` | This kernel lacks the `queue` of nftables, and the library cannot write iptables' target. A program would be started at each wake. |
| Whose table | Nobody's | One that its socket owns, as the router's is | An owned table vanishes with a dead keeper, and that would open the gate. |
| After the run | The rule goes once the run's writes are saved | It stays | A socket that still has data would lose it when the volume closes. Closing the queue after that takes the kernel some 20 ms, so another thread does it: an unmount went from 32 to 6 ms. |
| Bare acknowledgements | They pass | They wait | They say nothing of the app's. A download would wait for a save at each window, and peers would time out in an outage. |
| Who asks for the save | The agent, in its turn | The keeper at once (2f611e1b) | Those saves would not give way to beats and claims. |

**Every write, or only those that were synced?** Both were built (2f611e1b has a switch). Each request ends as a reply does, with a wait for its writes. Times are medians.

| | no gate | after `fsync` only | **after every write** |
|---|---|---|---|
| A call to a peer, nothing written | 0.01 ms | 0.02 ms | 0.04 ms |
| A write, then ten calls | 57 to 68 ms, 1 put | 55 ms, 1 put | 47 ms, 1 put |
| A write, a call, a write | 63 ms, 1 put | 57 ms, 1 put | **128 ms, 2 puts** |
| Ten times a write and a call | 60 to 67 ms, 1 put | 57 ms, 1 put | **645 ms, 10 puts** |
| 64 MiB sent | 17 ms | 18 ms | 19 ms |
| 64 MiB downloaded into the volume | 0.98 s | 0.96 s | 0.96 s |

Holding for every write costs only where writes and calls alternate, and that is mostly a log, which `volume-lazy` exempts. It gives one promise in place of two, and
covers the many programs that never sync. So it is the only mode. The weaker one had a hole besides: with direct I/O the kernel sends no `FSYNC` for `O_SYNC`.
The keeper no longer answers `FSYNC` at all, which saves a round trip at each.

## Writes that show too early

**Problem.** The kernel copies a cached write into its page before it asks the keeper. A reader with no lock saw such a write while the counters were clean, and a write into a hole
that was refused could be read back and saved. `UnfinishedWritesTest` showed both.

| way | verdict |
|---|---|
| Direct I/O for writes alone | FUSE has one flag for both directions of an open file. |
| A gate that waits for the connection's pending requests | The copy comes before the request is counted. |
| Take the `GETXATTR` that precedes each cached write as its announcement | It keeps every read in the cache. But it doubles a write's round trips, and nothing tells when a call of several parts is over. To find out, a thread of the keeper would take the file's lock, and a keeper that waits for its own mount cannot die. It does nothing for a refusal. Not built. |
| Count a file's size against the quota, so that no write into a hole is refused | It closes only the second, and ends sparse files that are larger than the quota. Not built. |
| Direct I/O for every file that is open for writing | Closes both. SQLite's reads become 3 to 13 times slower. |
| **The same, except for SQLite's files** | Chosen. SQLite's readers take locks, and it undoes a refused write. It left [readers without locks](#readers-without-locks). |

| times a local folder's | cached | direct for all | **chosen** |
|---|---|---|---|
| A query of one row: WAL; rollback journal | 1.02; 1.02 | 4.9; 5.7 | 1.01; 1.04 to 1.14 |
| A query of 100 pages | | 13; 12 | 1.01; 0.93 |
| Open, query and close: WAL; rollback journal | 2.8; 1.05 | 3.4; 3.0 | 2.2 to 2.6; **1.35 to 1.5** |
| Open, read and close 4 KB | 1.20 | 5.2 | **4.8 to 6.5**, which is 16 to 24 µs more |
| Read 4 KB of a file that is open for writing | | 26 | **35**, which is 20 µs more |

So reads that open a file miss the target of 1.10. The kernel either asks about every `open` or about none. A database that is still empty when it is opened looks like any
other file, so that first connection has direct I/O too.

**Direct I/O has races of its own,** which the first plan had missed.

- The kernel drops a page before a direct write and again after. A mapping that reads the page in between, and stores into it, has the page written back with the bytes from before the write.
  That loses a write with no fault at all: a test with calls of 512 KiB lost one at its first try, where 3,000 small calls had lost none. The keeper now shields the last write's bytes from mapped pages until the kernel has read them again (`Opens`).
- Before Linux 6.19 the kernel dropped the page only before the write, so a reader could cache the old bytes for good. The fix is in the stable series too, and the manual names it.
  The keeper cannot drop the page itself: that waits for locks which only its own thread can free.

## Readers without locks

A `cp` of a live database, or a download of it, still read SQLite's cached writes. The harm needs a cached writer and a cached reader of one file, so `Opens` no longer lets them meet.

| way | verdict |
|---|---|
| The keeper serves locks, and so knows who takes them | Not built. Each query would make two round trips or more. |
| Each reply first takes the file's lock, which a writer holds until the keeper has answered | Not built. The agent would wait on a mount. |
| Direct I/O for every read-only open of a database | Not built. It slows a program that only reads, such as Datasette, and pools of read-only connections. |
| **Cache only the opens that look like SQLite's, and no read-only one beside a cached writer** | Chosen. SQLite gives `O_NOFOLLOW`. Of a read-only open and a writer, the second to come is direct. |

`cp -a` gives that flag too, so it cannot vouch for a reader. With a WAL it need not: the database is given only pages that the keeper has already taken in the WAL, so nothing new shows early.

All six ways to open it in `UnfinishedWritesTest` saw the early bytes before, and none does now. `sqliteReadsWithoutTheKeeper` pauses the keeper, and SQLite still answers in both journal modes.
Two cases now pay the price of direct I/O in the table above: SQLite before 3.31, and a `mode=ro` connection beside a writer with a rollback journal. [A limit](bugs/unlocked-read-of-a-database.md) remains.
