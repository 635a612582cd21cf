# Output that waits for stores into mapped files

**Problem.** The keeper saw a store into a mapping only when the kernel wrote the page back, up to half a minute later. So a reply could confirm a store that a box's death then lost.
FUSE tells its server of neither a mapping nor a store.

## Which apps pay

A store needs an open for reading and writing. Those are direct, and Linux empties a direct file's cache when it is mapped (`fuse_file_mmap`). So before any store, the kernel
must read a page of that file into its cache, and the keeper sees that. From that read until the file's last such open is released, the counters show a number for the next write-back.
For all other apps a reply costs one more load from shared memory. That covers `pread` and `pwrite`, mappings of files that are open only for reading, lazy files and SQLite.

SQLite's own opens are cached, and it maps only its `-shm` for writing. A build with `SQLITE_MMAP_READWRITE`, or another program that opens a database as SQLite does,
is noticed only when the first of its pages is written back.

## How the pages are had

Only the chosen way was built. The others were judged from what is known of the kernel.

| way | verdict |
|---|---|
| `syncfs` on the mount | It does not wait for FUSE's writes, and it would also write SQLite's `-shm` back. |
| `FUSE_NOTIFY_INVAL_INODE` | It drops every cached page of the file. |
| `cachestat`, to ask whether a page is dirty | It walks all of a file's cached pages. |
| `fsync` by the agent or the guard | They would wait on a mount, and could not be killed meanwhile. |
| `fsync` through `io_uring` or AIO | A dying process waits for those before it closes `/dev/fuse`. |
| **`fsync` on a thread of the keeper that has its own descriptors** | Chosen. The work grows with the dirty pages alone, and a killed keeper still ends its mounts (`KilledKeeperIT`). |

The thread opens each file by its inode's number, so renames do not matter. For that the keeper holds the mount's root, and a mount no longer ends by itself with its namespace. The guard has always ordered the unmount.

The first version closed all other descriptors on that thread, and the JVM crashed: it reads its own classes through one, on whichever thread needs them first.

A page that comes back unchanged is dropped. A reader of LMDB stores into the table of locks and then puts back what was there, which would otherwise cost a put for each GET.

A write-back is kept short by [a limit on the mount's dirty pages](bugs/mapped-writer-starves-replies.md). A [write lease](bugs/file-lease-kills-a-mapped-app.md) would make it fail, and is refused.

## Cost

These are medians through an edge, for a Python app that counts in one page. Other work held the 32 cores at a load of 50, so every wake of a thread was slow. Compare them only within a row.

| | `pread` and `pwrite` | a mapping |
|---|---|---|
| 1,000 GETs that change nothing | 6.4 ms | 11.0 ms, and no put |
| 100 POSTs | 28 ms | 38 ms |
| The same POSTs in 0.7.0 | 27 ms | 5 ms, since it did not wait |

At the keeper alone, a write-back of a clean mapping of 100 MiB took 195 and 847 µs in two runs at that load, where an order that does nothing took 90 and 380.
A real LMDB, with its defaults and with `MDB_WRITEMAP` and no syncs, made no save for 200 GETs, and kept all 150 confirmed records through a power cut.

Each mapped file adds an open and a release to every write-back.

## One moment

The kernel sends pages one after another, so a write-back of a running app [could tear](bugs/save-tears-unconfirmed-stores.md).

| way | verdict |
|---|---|
| Repeat the write-back until one finds nothing | It never ends for a busy app. But it is free for one that only answers requests, whose second write-back is empty anyway. So it is tried first. |
| Withhold the answers to the kernel's writes, so that each page that was sent blocks its next store | Not built. It would need no cgroup, but without `fsync` the keeper cannot know of a page that the kernel's own flusher has taken and not yet sent. |
| Freeze the run for every write-back | Not built. The first one may be 32 MiB, and a freeze interrupts calls. |
| **Freeze it only after two write-backs that were not quiet** | Chosen. Little is left to send by then. |

The keeper freezes the child of the run's cgroup, and the guard only the cgroups above, so neither undoes the other. It does not wait for the threads: one that has entered the kernel runs no further instruction of its own.

A Python app counted in a mapping at each request, through an edge, with a store that takes 20 ms. Each row is one run of 6 s on three cores of a machine at a load of 45, so small differences mean nothing.

| load | median before | after | slowest 1% before | after | freezes for each reply |
|---|---|---|---|---|---|
| One client | 45 ms | 47 ms | 68 ms | 92 ms | 0 in 122 |
| Eight clients | 66 ms | 66 ms | 97 ms | 128 ms | 39 in 721 |
| One, beside a process that counts in two files without pause | 42 ms | 45 ms | 101 ms | 90 ms | 126 in 126 |
| One, beside a process that stores all over 64 MiB | 59 ms | 59 ms | 109 ms | 125 ms | 100 in 98 |

The longest pause that the counting processes saw was 15 ms, against 28 ms before, so the freezes were lost in the machine's noise. A slow link was not measured: there the run stays frozen while the volume has no room for its pages.

The real cost is that a freeze ends `epoll_wait`, and the few other calls that `SIGSTOP` ends, with `EINTR`. That is how the freezes were counted.
