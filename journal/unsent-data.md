# Why unsent data does not wait on the disk

**Problem.** Beyond 16 MiB, an app writes only as fast as its box's uplink. In 0.7.0 that time counted against its stop, and a Redis was killed in the middle of its dump.

The plan was to let more wait on the box's disk, up to what the uplink can send before a stop's deadline. It was not built, so what follows is arithmetic and not measurement.

| way | verdict |
|---|---|
| **A run's limits stand still while it waits for its volume** | Chosen. It ends the kill for a dump of any size within the quota. |
| A backlog on the disk as well | It frees the writer sooner, but its app moves no sooner, since the last save must send the same bytes. |

The backlog would also cost two things.

- A head holds all changes in order, so every reply waits for the whole backlog. At 100 Mbit/s, 16 MiB hold a reply for 1.3 s. A backlog of 10 s of the link would hold each reply for 10 s throughout a background dump, which is half of what a reply may wait.
- A save needs no disk today, so a [stalled](bugs/stalled-disk-strands-an-app.md), full or damaged one loses nothing.

What it would gain is that a writer which holds a lock lets go of it sooner, and that an app can write more during an outage before its calls wait.

A backlog of [overwrites](volume-writes.md#overwrites-stay-in-memory) in memory was tried, and showed that the bound is the hard part.
