# A lost site and the container fleet, on many machines

## The questions

One machine of 32 cores leaves two open.

1. **How long is a lost site dark when its 600 boxes are not short of CPU?** Their processes saturate that machine, where it takes [14 to 17 s](lost-site.md#in-turn-with-060). The simulator, in which computing is free, gives 7.9 s.
   The target is 8.5 s until all is served again, and 3.0 s with `witness=on witness-lease=1s ride-out=on`.
2. **What is the container fleet's dark time when each box has its own kernel?** The target is 9 s, or the app's start plus 5 s. On one machine the 30 boxes queue for [locks that a kernel has only once](kernel-locks.md),
   and 60ffebd0 gave 10.9 s at p50 and 37.7 s at p99.

The first needs about a third of a core for each box: 24 machines of 8 cores, three edges, and one for the store and the drill. The second needs 30 machines of 2 cores, three edges, and again one more.
