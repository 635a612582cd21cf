# Giving the core back to the apps

## The problem

On an heir of one core, agent, guard and keeper took a quarter to a third of it [at light load](where-the-time-goes.md), and half at the limits.
The relay ran at [a quarter of nginx's rate](busy-relay.md), and a moved app's start could get 4% of the core.

Every figure here is from four reserved cores of a 32-core VM at a load of 50 to 200, with the start-up cache on. CPU times there are high, so compare only figures that ran side by side or in turn.

- **Side by side:** four or six container boxes with six apps each share two cores, and get the same requests at a fixed rate through one edge. Each thread's CPU comes from `schedstat`. Apps have no `keep-alive`.
- **A death at 600 a second** is `bench/overload/orphans`, with visitors held at the edge. Shares are from `perf`, over the first 22 s.
- **Against nginx** is `CORES=4 bench/proxy/run 1000 box`, in five rounds, with `keep-alive=on`.

## Where the core went

async-profiler read one heir of a fleet of 16 apps, half with volumes, at 100 requests a second in all.

| % of the core | before the death | the 30 s after it |
|---|---|---|
| The relay's thread | 11 | 21 |
| The protocol's thread | 2.2 | 4.0 |
| The meter | 1.1 | 1.6 |
| The agent's compiler and collector | 1.1 | 2.2 |
| The guard | 1.4 | 2.8 |
| The keeper | 1.6 | 4.2 |

`runc` took about 1%. Loading and linking classes was 0.2% of the relay's thread and 3% of the protocol's, so a better start-up cache has nothing to give a failover.
The gates of volumes were about 1% of the relay's thread at 700 requests a second.

**So it is the relay, and a request costs far more than the benchmark says:** 2.2 ms at 50 a second, 1.1 ms at 200 and 0.55 ms at 800, against 0.2 ms on a kept connection at full speed.
At a low rate each request finds the caches and the TLB cold. At 700 a second the kernel had 42%, and the connection to the app about half of all. No method of ours stood out but the entry into the container's namespace, with 13%.

## What each change gained

| change | the relay's CPU for a request | cost |
|---|---|---|
| Huge pages for the agent's heap and code | 14 to 17% less | 1 to 4 MB. The keeper has them too, for up to a fifth less. The guard has not, since a fault may wait for compaction. |
| A loop holds a container's namespace open for a second | 3 to 8% less | A namespace may outlast its app by that second. |
| A second `connect` takes the handshake's outcome at once | 2 to 4% less, and 19% less during starts, which are polled | |
| Those three together, at 33 a second | 1,610 to 1,260 µs | |
| The optimising compiler, once it has compiled | A third less: 910 to 610 µs at 300 a second, and 1,210 to 850 at 40 | See below. |

The meter also reads each file once in a round, which took it from 5.4 to 4.7 ms a second.

## The optimising compiler

**It lost.** 1c8e41b4 turns it on, with the last row's flags, and 58dcac0e turns it off again. [On thirty machines](at-the-limits.md), where many heirs are young, the agent took 18% of an heir's core with it and 14% without,
and dark times were longer both at light load and at the peak. The busiest apps lost fewer requests. The trials below led to it.

[Earlier trials](busy-relay.md) asked for a setting that costs a quiet box nothing. There is none, but the cost can be aimed.
All but the first row also inline less, and compile branches that were never taken.

| | against nginx | a death at 600 a second: the last orphan, s | relay + this compiler, % of the heir's core | an agent's start, s of CPU | its MB, after 30 s |
|---|---|---|---|---|---|
| The quick compiler alone | 0.27 | 41, 39, 43, 41 | 31 to 36 | 2.1 to 2.7 | 61 to 66 |
| The JVM's thresholds | 0.73 | 31, 28, 36 | 24 to 25 + 3 to 5 | 3.5 to 3.6 | 72 to 74 |
| After 15,000 calls | | 40, 40 | 26 to 30 + 10 | 2.8 to 3.3 | 69 to 76 |
| After 50,000 calls, with no profiles | 0.29 | | | | |
| The relay's packages after 5,000 calls, and the rest after 25,000 | 0.63 | 39, 36 | 24 + 2 to 3 | 3.1 | 70 to 71 |

The times in seconds scatter with how many starts the queue lets run at once. The shares do not, so they decided.

**The wrong guess was that it should come late.** A young heir then runs the slower code that counts, and compiles in the middle of its failover. It has to be done before.
**The second was that profiles could be spared.** Without those of branches and calls, the optimised relay was no faster than the quick one: 930 µs against 910.

Compiling the relay takes about 4 s of CPU, which 13,000 requests pay back. Until then a box loses. At 33 requests a second, one spent 14 to 22 ms a second on it in its first 90 s.
Its three processes then took 135 and 138 ms a second, against 132 and 118 before all these changes, and its agent had 30 MB more. With the JVM's thresholds, one at 3 a second spent 6 ms.

| not built | why |
|---|---|
| A low priority for that compiler | It holds locks that the protocol's thread needs. Under cgroup v2 it would also keep the weight of the agent's cgroup. |
| Directives that bar other packages from it | The JVM reports them in the log, unless it is also silent about running out of memory. |
| Turning it on in a running JVM | Only the JVM's interface for its own tests can do that. |

## The keeper's flags

Three keepers ran side by side, on a core each: `python3 -m bench.databases postgres --table-mb 100 --updates 100000`. Commas separate runs.

| the keeper's CPU, s | the updates | the cold recovery | when quiet |
|---|---|---|---|
| A young generation of 4 MB, as before | 3.0, 2.7, 2.6 | 5.3, 5.0, 4.7 | 66 MB |
| The optimising compiler for all code | 3.2 | 7.4 | |
| A young generation of 16 MB | 2.5, 2.6, 2.6 | 4.8, 4.6, 5.2 | |
| **One that follows the heap, from 4 to 32 MB** | 2.2, 2.3 | 5.2, 4.7 | 67 MB |

An heir's keeper has not run this code before, so it would compile in the middle of the recovery.

## The weights

Weights share out only what is short. While every request is served, starts get what is left, whatever they weigh. So the weights are a floor for the starts, and must leave serving enough.

| the apps together, beside the agent, while orphans start | 600 a second: the last orphan, s | 900 a second | bystanders' failed requests |
|---|---|---|---|
| A quarter, as before | 36 | Four starts took 18 s each. | 0; 0 |
| **Half** | | 18 to 24 s, on a busier machine | 0 |
| Equal | 34 | | 0 |

Each is one run, and the differences are within the noise. So it was settled by arithmetic. For an app that does next to nothing, the relay has three quarters of a request's CPU.
At four fifths of such a box's peak, the agent needs 60% of the core for that and 5% for the rest. **Half** is the most that leaves it so much, and raises the apps' floor from a fifth of the core to a third.
With equal weights, 800 requests a second beside a busy app took 16 to 24 ms at p50, against 3 to 5.

It is one cgroup's weight, so it works alike under v1 and v2, though only v1 was run. No thread of the agent or the guard is lowered.
A lower nice value for the relay's thread was not built: under v2 it counts only inside the agent's own cgroup.

**`SCHED_BATCH` for that thread lost.** The guess was that a relay which waits for the end of a slice would serve several requests with warm caches. It saved 1 to 7% at 400 a second and nothing at 800, and doubled the median request.

**A start that was no orphan's** weighed a fifth of one app, however many were busy. Beside four, that is 20 of 420. It now has an orphan's weight, up to that of one app, which there is 100 of 500.
A start of 1 s of CPU and 1 s of waiting took 2.8, 8.1, 13.5, 18.5 and 23.9 s beside none to four apps that compute. It now takes 2.7, 3.4, 4.6, 5.6 and 6.6 s.
A fifth is what a box at four fifths of its peak can spare. What that costs servers beyond their peak was not measured.

## What stands in the way

- **A connection for each request.** A kept one costs about a third as much, but is [unsafe for some servers](one-connection-per-request.md), so it stays the app's choice.
- At 900 requests a second, serving takes four fifths of the core. Twelve seconds of starts then need a minute.
- An idle box with six containers still takes 4 to 5% of a core here, a third of it in the guard. Its profile shows many timers, and no one cause.
