# A command in a running container

A trial of a hosting platform's work found no way to run a migration or look at a file inside a container. The command had to obey all that a reply
obeys: the lease, the freeze, the wait for a volume's save, and the bounds of a move.

## How it travels

| option | verdict |
|---|---|
| A call of its own from edge to box, as for `apps logs` | It would need second versions of waking, holding, the two gates, drains and upgrades in place. |
| A request through the relay | Chosen |

Only the second was built. The edge hands the admin port's connection to its relay, and routes it by the app's name. The route has no hostname, so it obeys the app's whole
fence. The box admits it as any request, and forwards it to a session that listens on loopback, in the app's place. So no new code decides when output may leave, and no model changed.

It differs from a visitor's WebSocket in three ways:

- **A move gives it the drain timeout,** since nobody opens it again.
- **Its answer is no sign of the app's life.** Otherwise somebody who looks into a hung app would clear it.
- **Unread input is dropped when the caller leaves.** The relay would deliver it for as long as the command lives. The caller's close waits behind that input, so the box pings every second, and the reset ends the call.

A box of 0.6.1 would have passed the request to the app. So the route goes in a header that such a box does not know, and it refuses the request.

## Who starts it

The agent does, with the runtime's own `exec`, from inside the run's sandbox. The guard starts all else, but it need not know of this: the process enters a cgroup beneath
the run's before it does anything, and lives in the run's PID namespace. The command's own cgroup lets the agent kill its daemons too.

## Wrong guesses

- **The command was first in the URL's query** (63f268c8, replaced in c12b57d8). The JDK's client and most proxies repeat a GET that got no answer, and proxies log queries. Now nothing runs before the first message.
- **Killing the runtime first** would close the command's input, and a `cat >draft && mv draft final` would take half a file for the whole. The cgroup is frozen and killed first.
- **A `GET` is not always a read.** A page can have a browser open a WebSocket with the password that it has kept for the status page. So a WebSocket needs a bearer token.

## Figures

`python3 -m bench.execs --apps 40000 --calls 50`, on one machine at a load of 70 to 100 on 32 cores:

| | p50 | most |
|---|---|---|
| `true` through the API | 86 ms | 118 ms |
| The same with a wake, once | 477 ms | |
| 256 MiB of output | 1.8 s | 2.0 s |
| `true` through the command, with the start of its JVM | 0.93 s | 1.01 s |

## Left out

There is no terminal. A command needs an app that starts, so it cannot look into one that crashes. A caller whose machine goes silent is found only when TCP gives up.

## Archives in the API

`volumes export` and `import` are calls too, with the commands' code, each on a thread of its own. The admin port gathers every other body, up to 64 KiB. An import's
passes that by, and is read only as fast as it is stored. An export is fetched into a file first, so that a failure has a status, and only then sent.

A transfer holds the volume's index in the edge's heap: up to about 70 MB at the default quota, and 340 MB at the largest. So an edge runs two at once, and refuses
one that could take over a quarter of its heap.
