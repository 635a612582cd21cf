# The kernel routes containers' traffic

## The problem

Until 0.6.1 all of a box's containers left through one slirp4netns, which ends each TCP connection and opens another. Independent tests found four faults in that:

| | with slirp4netns | routed |
|---|---|---|
| An app resets its connection | The peer sees an orderly end, and takes a part for the whole. | A reset |
| An app's database loses power, and a standby takes its address. The app has a keepalive of 1 s. | slirp4netns answers the keepalives, so visitors got the old price for all of 90 s. | The new price after 2 s |
| Two apps each send 100 metrics a second, from sockets that they close | Each kept a socket of the uplink, until their neighbour could not connect. | 0 of 239 connections failed |
| An app writes into a cut, and moves ([G441](bugs/G441-late-write-after-a-planned-move.md)) | The write waits in the uplink's socket, and arrives after the successor's. | It never arrives. |

Abandoning a container's namespace is no fence either: its closed sockets keep it alive, and go on sending. Only cutting the link is.

[The first design](containers.md#the-network) had refused routing, because it changes the machine, a reload undoes it, boxes must share out subnets, and a crash leaves rules. Each of those needed an answer.

## The design

```
container ── link ──┐
container ── link ──┤ router: a namespace that     ── lamplighterN ──  machine: firewall, NAT
container ── link ──┘ only the guard holds
```

| question | chosen | not chosen, by reasoning alone |
|---|---|---|
| Where do runs' links end? | In a router. They all go when the guard does, the name server needs no port of the machine, and udev sees one link for a box. | On the machine, as Docker's do: a closed socket would keep its link after a crash. |
| Where is the address translated? | Once, on the machine, so its table says which flows were whose. | In the router too: two entries for each flow, and a dead run's could not be found. |
| Which addresses? | 253.0.0.0/8, which is reserved, and which containers could never reach | Link-local ones, as before: `metadata.nft`, which operators have copied, refuses forwarded TCP to those. Private ones could hide a database. |
| What survives `nft flush ruleset`? | Tables with `flags owner`, through libnftables. A flush skips them, and the kernel removes them when the guard dies. | Plain tables and a loop that restores them: open until its next look. |
| What if the rules go before the link? | The router's frames are for a MAC address that nobody has, and a rule makes them the machine's. With no rule, IP drops them. | A mark and a routing rule: one more thing to clear after a crash. |
| Who has which subnet? | Whoever owns the table of its name. So there is no lock file, and whoever takes a dead box's table may clear its flows and rules. | |
| How is a run held, shut or cut? | By its link's group, which is one message and ends with the link. All cut links are removed in one more. | An element of a set: a transaction each time, and state that outlives the link. |
| Docker's `FORWARD` policy | Two rules in iptables, since a drop in any table wins. They are looked at every 10 s. | |
| The machine's own addresses | `fib daddr type`, at the machine's end | As before, a set that followed `fib_trie` each second, which left a new address open that long. |

Turning forwarding on would make a machine with two networks a router between them. Docker sets the policy to drop, which breaks whatever forwards later. Here a table drops only what passes between the links
that the machine had then. It stays when the box goes, as forwarding does.

An allowed address of the machine itself is translated too, so a database there still sees the address that it saw under 0.6.1.

## The cut

A run's data flows until a successor is due: the app's next run here, a release, or the box's own seal. Even then it has one stop timeout from the run's end. The guard tells the agent only of a run that is
still sending, so other releases ask the guard nothing. The end of the lease needed nothing new: the filter on the incarnation's cgroup now meets the sockets that talk to the peer.

Plain processes get the same, by a reset alone. That needs `CONFIG_INET_DIAG_DESTROY`; a container's link does not.

**Routing nearly lost something.** When slirp4netns died, the machine's kernel closed its sockets, and databases dropped a dead app's locks. A routed container that dies with its guard loses its link before its
closes can leave. So whoever clears a dead guard's flows connects again from each one's port, as [the filter](bugs/G440-data-leaves-after-the-lease.md) already did, which resets the peer.

## Shares

One count of 4,096 for each container was there before. With routing, flows also use the machine's ports and its table of connections, which the agent's calls to the bucket need. So there is a bound for the box,
with a reserve for each container. The kernel keeps a closed flow for two minutes and does not count it, so at 2,000 a second one app would have filled the default table of 262,144. Containers' closed flows
are kept for 3 s. Bandwidth is still not shared out.

## What it costs

The commits before and after 6d39ff26, in turn, with a busybox server as the app. Other work kept the machine's load between 30 and 100 on 32 cores, so only the CPU figures
and the comparisons within a row mean anything.

| | before | after |
|---|---|---|
| A wake that finds a spare sandbox, p50 of 100 and of 150 | 58 and 82 ms | 59 and 81 ms |
| The last of 12 wakes at once, which wait for new sandboxes, p50 of 10 | 261 and 398 ms | 203 and 348 ms |
| CPU of the guard and its children, for each start | 47 and 51 ms | 30 and 29 ms |
| A download from one link away, 0.6.1 against the new | 5.5 Gbit/s | 21 Gbit/s |

The CPU is saved by making links through netlink, where the guard forked `ip`. Each run's end now lists its closing sockets, which did not show in a deploy's time.

## What went wrong on the way

- The guard wakes sockets that [backed off during a freeze](bugs/G512-outage-restarts-a-sending-app.md), and found them in the machine's list. A container's are not in that list, and it had been the uplink's that
  mattered. `LateDataTest.likewiseFromANetworkNamespaceOfItsOwn` failed until the guard pushed every socket after a freeze.
- In a namespace with only loopback, Netty warned at each command that it found no MAC address. The launcher now gives it one.

## What an independent test found

A routed packet meets other rules and defaults than a socket of the machine does. Each of these but the last passed under 0.6.1, and has a test in `RouterIT`.

| on a machine that | what happened | now |
|---|---|---|
| Forwards port 80 with `PREROUTING --dport 80 -j DNAT`, and no `-d` | A container that asked for a public server reached the private one. With `REDIRECT` it reached nothing. | A chain that comes first translates each foreign destination to itself, and the kernel asks no other. |
| Did not forward, and reloads its firewall | The flush took `lamplighter-forwarding`, and strangers reached its private network from then on. | The guard owns a copy, and puts the original back. `flags persist` would need Linux 6.9. [That table was later replaced.](bugs/later-link-makes-the-machine-a-router.md) |
| Has a UDP service on port 7946 | A container that sent from that port kept it, and got what the peer sent to the service. | Flows get only ephemeral ports. Random ones would not protect a service among those either, and would break STUN. |
| Names a `src` in its routes | Masquerading ignores that, so the database saw another address. | A rule for each route of the main table |
| Has an MTU of 1,280 | Each run lost its first datagram of 1,400 bytes. | A container's route has the machine's smallest MTU. |
| Loses its guard, with 1,500 sessions open | 499 were never told. | Those past the 1,000 that are repeated get one try. |
| Has an app whose cache is silent | 100 abandoned attempts a second used up its 4,096 connections, since each counted for two minutes. | Each counts for 10 s. |

[R1](bugs/R1-sessions-outlive-agent-and-guard.md) is open. No write came late, and 300 wakes left no descriptor, flow or session behind.

## Tests that changed

| before | now |
|---|---|
| `ContainerIsolationIT` demanded that the machine's links and rules stay as they were. | It demands that the machine cannot connect to a container. `RouterIT` and `NetworkLeftoversIT` demand that a box leaves none of its own behind. |
| It killed slirp4netns, and awaited another. | It removes the uplink, and awaits another. |
| `LateWritesIT` was expected to fail on a slow reader's data when a box stops. | See [G585](bugs/G585-box-stop-drops-a-containers-data.md). |
| The script `closed-udp-sockets-cut-neighbours-off` prints slirp4netns's CPU, and cannot run without it. | It was run with only that line made optional. `RouterIT.greedyContainersHaveBoundsAndTheirNeighbourKeepsItsShare` is the project's own. |

Docker itself, firewalld and kernels other than 7.3 were not tried: `RouterIT` sets iptables' policy as Docker does.
