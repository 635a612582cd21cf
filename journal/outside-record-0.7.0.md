# An outside record of 0.7.0, and an independent test of its failover

## The record

A recorder that shares no code with the product runs a store, three or four boxes and two or three edges, with clocks up to ten minutes off. Real apps keep a list in their state.
Clients append to it, read it and upload, operators deploy, move and delete, and nodes are killed, paused, cut off, and restarted on old or empty disks. At the end every box loses its power and its disk.

A checker judges what clients, apps and the store saw by 25 rules, among them the four promises. It then plants one lie for each rule that the record can show, 20 to 22 in all, and must find each. It did in every run.
The rules are those that 0.6.1 was held to. The app no longer works around Node's loss of a half-closed upload.

| commit | seed | settings | faults | requests | commits | result |
|---|---|---|---|---|---|---|
| ef00c1ca | 122765 | Default | 27, of any kind | 12,142 | 4,751 | Passed |
| ef00c1ca | 100551 | Witnesses, containers | 17, of any kind | 8,634 | 3,330 | Passed |
| 0b51b545 | 111264 | Default, in a brown-out | 10 deaths | 11,101 | 4,263 | Passed: dropped in 18.1 s, served in 12.8 s |
| 0b51b545 | 112991 | Containers | 16 planned stops | 7,288 | 3,159 | Passed, so no request failed |
| efe9d447 | 123821 | Witnesses | 2 outages | 8,224 | 3,430 | Passed, with 247 reads served in them |
| efe9d447 | 100030 | Witnesses, containers | 10 deaths | 8,091 | 2,840 | Passed: dropped in 20.6 s, served in 24.6 s |
| d80179cc | 118286 | Default | 23, of any kind | 10,312 | 3,213 | Passed |
| d80179cc | 115796 | Witnesses, containers | 22, of any kind | 9,784 | 3,030 | Passed |

Times are the slowest, from the last beat. Volumes, a damaged bucket and large fleets are not in the record.

## A lone survivor over TLS

Three of four real boxes lose power, and the last claims 6,144 slots. Each row is one run on a shared machine, with the survivor's cgroup capped where it says so.

| store | cores | last claim |
|---|---|---|
| Brown-out, RSA | any | 29.0 s |
| Brown-out, P-521, so the JDK's TLS | any | 30.9 s |
| Sound, behind a gateway that closes each connection after one reply | any | 24.3 s |
| Brown-out, P-256 | 0.3 | 44.8 s; **0.6.1 took 127.5 s** |
| Brown-out, P-256 | 0.2 | **67.7 s** |
| Brown-out, plain HTTP | 0.2 | 52.0 s |

The guess was that the [ration of handshakes](lost-site.md#the-rules) would starve claims where connections keep closing, or commits behind the claims. It did neither: no commit took over 4.6 s.
The miss is for want of CPU, about 2 ms a slot, so it belongs to [K27](bugs/K27-boxes-short-of-cpu.md). It has no test of its own, which could only assert a machine's speed.

## What was mended

**The index of the catalog was made only once.** A box that woke its first app before an import kept an index that vouched for few apps. Since new apps raise no fence, that index also kept it from reading ahead as a standby.
It is now made again when the apps have grown by a quarter, and dropped if the catalog no longer fits. Making it again for every new version would cost up to eight pages for each sign-up.
A simulated site of a tenth the size, with a tenth of its apps added first, was served again in:

| | a full index | none | the early one |
|---|---|---|---|
| Sound store | 9.0 s | 8.6 s | 10.8 s |
| Brown-out | 26.9 s | 38.7 s | 48.8 s |

At full size in a brown-out it was 48.2 s with none, and 50.8 s with the early one. So a catalog too large for an index has little slack there.

**A rider reported an overrun that had not happened.** A box that learned of its seal while it rode out logged that its apps might have run twice, which raises an alert. Its heirs had waited.
It now says so only if its beats' lease still runs, or the roster has it as stopped. In 600 seeds, the only other reports with a sound clock came when the whole bucket went back.

**`OneServer` was wrong about seed 7301093.** A box had disowned a slot, and the heir's claim landed after that box's unconfirmed seal. The checker forbade the heir to serve, and would have excused the old box.
It now treats the slot as released, so the old box may not touch it. `ReleaseThroughTheBeatTest` scripts the case. After all three changes, 2,100 fresh seeds passed.

## First heirs, proofs and power cuts

A later tester ran the same recorder and checker at 27592fe1, with aimed faults. In a *chain*, the next box to write a binding or the roster dies, before that write, without its answer or just after it.
The checker found all 21 planted lies in each run. The machine's load was 50 to 250, on 32 cores, so the times only bound the deadlines.

| faults | settings | requests | commits | slowest to be served | result |
|---|---|---|---|---|---|
| Chains of heirs, 12 deaths | Default | 8,868 | 3,358 | 11.4 s | Passed |
| The same | Witnesses, 1 s | 8,559 | 3,380 | 20.7 s | Passed |
| Chains of wardens, 6 deaths | Default | 6,200 | 2,506 | 18.7 s | Passed |
| Four power cuts of all boxes, with kept, old and empty disks | Default | 7,652 | 1,830 | 31.4 s | Passed |
| Two of them | Witnesses, 1 s | 5,254 | 732 | 53.8 s | Passed |
| Two clones of a disk, beside a paused or cut original | Default | 8,041 | 3,318 | 11.7 s | Passed |
| From 0.6.1 node by node, with 8 deaths, and then format 4 | Default | 15,470 | 6,467 | 15.7 s | Passed |
| The same, with 9 | Witnesses, `ride-out` | 20,014 | 7,995 | 22.4 s | Four uploads were cut, all by boxes that still ran 0.6.1. That was not traced. |

The signer was tried with 44 odd keys and a listing of two pages, on MinIO and SeaweedFS. Both took every signature, and refused a wrong secret. SeaweedFS does not list a prefix with a backslash, which no cluster may have.

**Two faults were mended.** [Heirs that died in turn](bugs/heirs-die-in-turn-on-a-long-lease.md) each cost a lease. And a metadata service that stalled in mid-answer kept a box with `--cloud` from ever joining, or from hearing a later notice.

A store that forgets writes was left to the simulator. No machine was really rebooted: a time namespace stood for another boot.
