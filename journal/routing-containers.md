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
