# Containers without a script

## The problem

In 0.5.0 a container needed a driver: a script that published a port, found a path to the state API, and froze and killed in
time. It added 150 to 240 ms to a wake, and "one copy" rested on it. The target for a wake is 30 ms at the median and 100 ms at
p99, beyond the app's own start.

**Every timing here is from a 32-core VM that other work saturated** (load 60 to 160), unless it says otherwise. The wake's
benchmark ran in a cgroup with a high CPU weight, and measures its four rows in turn, so trust the ratios more than the
milliseconds. Linux 7.3, hybrid cgroups, runc 1.1.5.

## The runtime runs inside the sandbox

| option | what follows |
|---|---|
| runc as root, making the user namespace and its cgroups | It makes cgroups in nine hierarchies here. A crash leaves those, its state and the overlay for `runc delete` and `umount`, and it would recreate a cgroup that the box had removed. |
| **runc inside namespaces that the box made** | It may not touch cgroups, and being rootless it does not mind. Its state and mounts are in a mount namespace that ends with it, so there is no clean-up code at all. |

From the order to the program's first output, 25 runs each, at load 16:

| ms, median | no filter | a short list of denied calls | a list of about 350 allowed calls |
|---|---|---|---|
| As root | 19.5 | | 27.1 |
| Inside | 21.1 | 19.8 | 25.2 |

So being inside costs nothing. The allowing list costs 4 to 8 ms, which libseccomp spends compiling it at every start. It stays,
because a denying list admits every call that a later kernel adds. In a second series, where the shipped configuration took 36.4 ms,
these gained nothing: sorting the list by number (37.5, or 36.9 in reverse), `GOGC=off` (36.4), no cgroup mount (38.1), runc 1.4.1 (38.8).
`GOMAXPROCS=1` gains no time either (34.4 without); it is there to keep threads out of the app's limit.

runc 1.4.1 serves the PHP, nginx and busybox images. crun 1.27 refuses hybrid cgroups. Shown only the unified hierarchy, it serves
them too, as does runc 1.1.5. Containers have not run on a machine whose controllers are all in cgroup v2, nor on ARM64.

## What is made ahead

A spare sandbox is a cgroup, ids, namespaces, a link and a waiting shell. It fits any app and image. With
`python3 -m bench.container_wakes --wakes 150 --gap 0.04`:

| ms, median (p99) | wake | the same request, awake | runc alone | wake over runc |
|---|---|---|---|---|
| No spares | 91.4 (138) | 5.3 | 26.0 (42) | 3.5 |
| **Four spares, replaced at once** | 61.3 (124) | 7.0 | 31.9 (52) | 1.9 |
| Replaced 40 ms later, so that the wake goes first | 53.4 (92); again 71.2 (214) | 6.4; 8.6 | 28.5 (50); 39.1 (127) | 1.9; 1.8 |
| That, and polling the port every 1 ms in place of 4 | 46.9 (102) | 5.6 | 25.9 (56) | 1.8 |

The bare program took 2 to 3 ms. So the shipped wake cost about 52 ms where runc alone, with no filter, layer or user namespace, cost 29.
**That misses the target on this machine;** an idle one has not been measured. The slowest wake of a run took 190 to 290 ms.

The delay of 40 ms was a wrong guess, that making a sandbox holds kernel locks which runc needs. It shipped in "Run apps as
containers, under any OCI runtime", and gained nothing that could be told from noise. Nor did it with store, edge and box on one core (3.1 times runc,
and 2.9 without it). There the next spare competes with the wake, whenever it is made.

Not built:

- **`runc create` ahead.** It needs the image, command, user and variables, and the token and generation exist only after the claim.
- **A created container whose root is swapped at the wake.** That would take runc off the path. But the box would then mount in a
  stranger's image as root, and need a native helper to change user and drop capabilities: a runtime of our own.

A later series, at load 8 to 40, found no way to the target either. There runc alone took 34 to 36 ms.

| tried | gain |
|---|---|
| runc on a read-only mount, so that it need not seal a copy of itself | None: 35.0 against 35.7 ms |
| runc started in the spare, and waiting on a pipe for its `config.json` | 4 ms. Not built, since another runtime may not read a pipe. |
| No seccomp filter | 4 ms. Not built. |
| Spares made after the start, and the port polled every 1 ms | Built. A wake took 1.71 times runc alone, and 1.73 before, which is within the noise. |

## CPU and memory

300 busybox containers woken at once on one box were all served. Each holds 3.2 MB, runc included, and adds 0.24 MB and two threads to the guard.

| CPU ms for each container | the guard | its tools | all 300 took |
|---|---|---|---|
| One process for each end of the link | 47 | 27 | 8.2 s |
| **One for both** | 35 | 20 | 5.5 s |
| That, with the JDK's `POSIX_SPAWN` | 13 | 17 | 4.0 s |

The sandbox's own processes take 5 ms more, and runc 39. So forking the JVM is the largest cost that is ours. The launcher chooses `FORK` because an
upgrade of the JDK replaces the helper that `POSIX_SPAWN` needs. Calling the C library's `posix_spawn` would avoid both, and is the next thing to try.

## The network

| option | why not |
|---|---|
| A bridge and NAT on the machine | Kernel speed, but it changes forwarding and the firewall, which a reload or Docker undoes. Boxes on one machine must share out subnets, and a crash leaves rules. |
| slirp4netns or pasta for each container | A process for each, and a firewall in each |
| A proxy in the agent | Our own code for TCP, and no UDP |
| **A router namespace with one slirp4netns** | Chosen. Only outgoing traffic pays. |

Only the last was built, and 0.7.0 [replaced it](routing-containers.md). To a stand-in one link away:

| | download | upload | connect |
|---|---|---|---|
| From the machine | 17.2 Gbit/s | 16.9 Gbit/s | 0.02 ms |
| From a container | 5.1 Gbit/s | 2.4 Gbit/s | 0.19 ms |
| While a neighbour holds its 4,096 connections, and is refused more | | | 4.2 ms |

Bandwidth and the total of connections are not shared out among apps. A few greedy ones can slow their neighbours' outgoing traffic.

Requests and commits do not use the router. The agent makes their sockets inside the container's namespace, so a program on
loopback works and no port is published. The namespace is named by its cookie: process ids, descriptors and namespaces' inode numbers are
all used again, and each could have sent a request to another app.

## Files

The writable layer is a tmpfs. On disk it would need a quota, which ext4 lacks unless it was made for it, or a loop device for each run.
In memory it has a bound, counts against its owner, and vanishes. The price is that files do not outlast a sleep. Since nothing on disk belongs to
a container's ids, they are taken for each run, and the image is mounted with its owners mapped.

Images are unpacked whole, so two that share a base layer take its space twice. Sharing layers would need the layout of
containers/storage, which only podman and buildah read. That was a wrong guess: [0.7.0 shares them](shared-layers.md).

## What went wrong

- **The first process of a PID namespace survives the SIGKILL that a closed pipe sends to its group** (`F_SETSIG`), which is how
  runs die with their guard. A probe showed it sleeping on. `--pdeathsig=KILL` reaches it. The fault tests pass without that flag,
  since the shell that kills the cgroup then does the work.
- **A kill for memory went unreported** when the kernel chose a child and the server lived on. The guard now looks, and ends the run.
- **An image could fill a small disk between two looks,** and fail for good beside an image that could have been evicted. The first fix
  asked whether the disk was short afterwards, but umoci deletes what it wrote. Now its words decide.
- **umoci opens the image's `/etc/passwd` as root,** be it a pipe, a device or a link. Such an image is refused.

The check for overlap can fail: with the guard's kernel timer taken out, the Express app's record of the pause ran 5 s into its successor's.

## What an independent test of the runtime found

### An app behind a start script had no time to stop

The init passed SIGTERM to the app's process group. A script without `exec` died of it, the init exited with its child, and the
kernel killed the rest of the PID namespace, about 20 ms after the signal. The app's last commit was lost, and the log said "stopped".

| option | what follows |
|---|---|
| Signal only the init's child | The script dies just the same, and the app is not even asked. |
| An init that waits for all its children | catatonit cannot, and one of our own would be native code. |
| Stop the init with SIGSTOP, and signal the app's processes from outside | Nothing reaps, so a script that waits for its daemon waits until it is killed, as in [F181](bugs/F181-unreaped-daemon-costs-the-last-commit.md). |
| **That, with a second init beneath the first** | Built. The inner one reaps for as long as the app's first process lives. It costs one small process. |

The guard ends the run once only those carriers are left. A process in a session of its own now gets its SIGTERM too.

One test changed with it. `ContainerFaultsIT` took every init for a container, and so found each copy overlapping itself. It now takes each container's process 1.

### A new customer ran a deleted customer's image

Pins went by the reference's text, which `{app}` makes the same for a later app of that name. They now go by the text and the app's id.
A reference that is the same for all apps keeps one pin: it belongs to no customer, and a pin for each app would make every app's first
wake on a box ask the registry, so that a failover during an outage of the registry would fail with the image on the disk.

### A killed container's half reply ended cleanly

That happened 7 times of 10. Before the box ends a reply that has no length, it asks the guard whether the run is dying. The guard looked at the process
that it had started, which for a container is `unshare`, and hears of the app's death last. Looking at the init's child would fail in the same
way behind a start script, as it did for commands. So for every kind of run the guard now also follows the server: the oldest process of
the app that holds a socket. It also reads a container's count of kills for memory, which the kernel raises before it sends the signal.

It still cannot tell a worker that something else killed from one that has finished, while the server above it lives on.

### Missing images took running apps down

Five apps whose images were unavailable made their box call itself unwell. It handed its running apps to a box that could not fetch
theirs either. Such a run now ends in a way of its own, which counts against the app and not against the box. The app is still tried on
other boxes, so one box that alone has a full disk or no way to the registry sheds just the apps that it cannot start.

### Finished lookups used up the limit on connections

The kernel tracks a UDP exchange for 30 s after its last packet, and one count covered all protocols. So after about 4,400 lookups DNS and TCP were both
refused. Merely exempting DNS would let one app take all the uplink's sockets, since libslirp keeps a lookup's for 10 s after the answer.
So lookups have a rate of their own, beyond which they are dropped and the resolver asks again, and other UDP is counted apart from TCP.
