# K35: growth in the soaks, which was no leak

**Found by.** The hour-long soaks; see [the release check](../release-check.md).

**How it showed.** One edge of 3 grew by 19 MB, and one box of 17 by 11 MB, of resident memory. Two boxes in each of two soaks gained up to 27 descriptors. In a later short run an edge with 24 boxes went from 939 to 1,079 descriptors.
No live heap was flagged.

**Cause.** The descriptors are the pools of connections from edges to boxes. Each of an edge's threads has one for each box, a burst fills it, and a connection closes after two idle minutes.
The memory is compiled code, a heap that has been enlarged once, and an edge's ordinary swing of 10 MB between samples.

**Evidence.** Two runs of 9b601d0 on real processes with real apps, and native memory tracking.

The first had five boxes and nine rounds in 43 minutes. Each round had 100 requests a second, a crash, a drain, a pause and an outage of 22 s, and then 128 s without traffic. Two boxes were never restarted.

| | edge | those two boxes |
|---|---|---|
| Descriptors, 20 s after the outage | 968 to 1,168 | 142 to 622 |
| When idle, in all nine rounds | 138 or 139, with an empty pool | 109 to 111 |
| Resident MB when idle: rounds 1, 5 and 9 | 223.5, 229.2, 233.4 | 121.2, 124.4, 123.8; 120.5, 127.9, 128.9 |
| Of that growth, compiled code | 4.7 MB | 0.7 and 1.6 MB; the second box's heap was enlarged by 2 MB in round 2 |
| Live heap, MB | 10.8 to 11.8 | 11.0 to 13.2 |

The second sent two million requests through one edge and one box, where the whole soak with real apps had one million. Sampled every 250,000, the edge stayed between 251.7 and 261.5 MB, beginning at 256.0 and ending at 255.5.
The box had 123.1 MB at the second sample and 123.2 at the last. Neither gained more than one descriptor.

**Fix.** None is needed. A leak of a few MB an hour that takes neither requests nor faults would not have shown in runs of this length.
