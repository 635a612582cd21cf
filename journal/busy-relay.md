# A busy box's relay, and the optimising compiler

This page is about 0.7.0. The optimising compiler was [tried again for 0.7.1](giving-the-core-back.md#the-optimising-compiler), and lost again.

**The target is missed: with the shipped flags a box relays at 0.25 to 0.29 of nginx's rate, not 0.65.** With the optimising compiler it reaches about 0.7.
That stays off, because the same target asks that a quiet agent stay as cheap as it is, and no way was found to have both.

## The problem

A box runs only the JVM's quick compiler (C1). Under load, `perf` puts 63% of its time in compiled Java and 29% in the kernel, with no method above 1%. The most is 5% in dispatch stubs.
With the optimising compiler (C2) it is 39% and 42%. So the cost is the compiler's, and no local change can remove it.

An independent review had reached 0.45 with C2, and 0.66 by also leaving out two safety checks and enlarging the young heap.

## The check against a stolen port

Each request of a plain process asked the kernel who listens at its port. But every connection is checked as it is made, and a kept one cannot pass to another program.
So an app with `keep-alive=on` is now spared that lookup. Under C1 the gain is within the noise. Under C2 it was not timed by itself; the review's 0.45 came from a busier machine.
Flushes are not put off, so the lease is still checked as a reply leaves.

## The flags

Eight variants ran side by side on an idle 32-core VM, on four cores each: `CORES=4 WARM_UP=60 SECONDS_EACH=2 bench/proxy/run 1000 box`, with five rounds. The box had one core, its compilers included.
Rounds swing by a fifth, so **a difference under 0.1 may be noise**. nginx made 17,400 to 20,400 requests a CPU-second. Where a cell has two figures, they come from two series.

The quiet figures are medians of twelve boxes, guard included, with 67 hostnames and 3 requests a second each. A third of them then lost power, and the last column covers that failover.

| flags | against nginx | after only 10 s of load | quiet: MB | ms of CPU a second, in the third minute | in a failover |
|---|---|---|---|---|---|
| **C1 only, as shipped** | 0.25, 0.24 | 0.29 | 137, 135 | 19.2 | 57 |
| C2, with the JVM's thresholds | 0.69 | 0.54 | 166 | 1.9 times C1's over the first 90 s | |
| C2 only after 100,000 calls | 0.70 | 0.26 | 154 | 1.2 times | |
| and no guesses about branches, as in the edge | 0.76 | 0.20 | 152 | 1.2 times | |
| or a young heap of 24 MB | 0.65 | 0.20 | 168 | 1.4 times | |
| or less inlining | 0.78, 0.62 | 0.33 | 152, 152 | 25.4 | 75 |
| The last, with no profiles of branches or casts | 0.62 | | 149 | 23.5 | 81 |
| and none of inlined calls | 0.59 | | 147 | 22.7 | 70 |
| and types profiled only by the interpreter | 0.52 | | 146 | 22.0 | 67 |
| Few profiles, less inlining in C1 too, and C1 twice as late | 0.53 | | 141 | 24.5 | 71 |

**The wrong guess was that high thresholds would make C2 free for a quiet box.** C2 then never runs there. But whenever C2 is on, C1 compiles everything with counters, which is larger and slower.
The JVM has no flag that keeps a method at the plain level until it is hot, and excluding a method from C2 helps only once it has reached C2's threshold.

C2 saves about 140 µs a request and costs 6 ms a second, so it pays above about 45 requests a second, once it has compiled. A box of the reference fleet relays 3, and one of the container fleet 33.
Heirs are short of CPU in a failover, which is the main job, and that would cost them a third more.

## Rejected without building

| option | why not |
|---|---|
| A box that finds itself busy upgrades in place to an agent with C2. | The first JVM stays for good, so memory doubles. A cold JVM starts just when CPU is short, against the rule that recovery must not feed itself. It would also start whatever release is on disk. |
| Choosing by the machine's cores | Cores say nothing of traffic. |
| A second relay, which scans bytes, for simple requests | If it cut the Java to a third, C1 would give about 0.48. Every rule about framing and replies would be written twice. |
