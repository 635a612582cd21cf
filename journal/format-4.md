# Raising the format with no stop

**The problem.** A 0.6.1 node drops the fields that it does not know whenever it rewrites an object, and nothing waited for every node to know a field. So
0.6.1's fixes put new facts into old fields, and a volume's pointer could not be stored at all: an old box would drop it, and start the app empty.

**What 0.6.1 already does,** and cannot be changed: it refuses any JSON that has an unknown field called `format`, at any depth. It reads `cluster` only as it
starts, and the roster every few seconds. If the roster's top level has `format`, it stops and says "upgrade Lamplighter", and halts nobody.

## Where the format is decided

| option | verdict |
|---|---|
| Only in `cluster` | Running nodes do not read it, and its write cannot be conditional on who is a member. |
| Only in the roster | An old `recover` takes a roster that it cannot decode for a corrupt one, and would rebuild the bucket without the new fields. |
| In `Settings` | The least code, since backups and the spare copy carry those. But a restore would then lower it, and the head must state it anyway. |
| **`cluster` first, then one write of the roster** | Kept. The second write is conditional on the members whose beats were checked. |

`cluster` had been written once, and its stamp tells a bucket from a copy. Between the two writes the stamp is new and the roster has the old one. A running warden mends
that within a minute, but a stopped fleet whose raise was interrupted would have needed `recover`. So the raised object stores its former stamp, which counts while the roster's format is the lower.
A copy that is taken in just that gap is not found out.

## Who must know it

- **Boxes** state the newest format that both agent and guard know, in each beat. The roster's profile would not do: it is from admission, and an upgrade in place changes no member.
- **Edges** state theirs in the directory, but an edge that has stopped stays listed for ever, and would hold the raise back. So each box names the older edges that are linked to it.
- **Afterwards** wardens admit no box that states less.

An old edge that is paused through the raise reads new objects as corrupt, and its report of damage would halt the fleet. A report now says which format its node knows, and an older one is ignored.

## Which objects say so

Stamping every object would need the roster at each of some forty writers. Instead the encoder stamps a record while one of its `@Format4` fields has a value. An object with no such
value loses nothing when an old command rewrites it, so it need not be refused. The price is that this release must still carry out whatever a paused old command lands after the raise.

A first encoder wrote the marked fields itself. Jackson had then not made their accessors accessible, and would not have applied their converters. It now only adds the stamp.

**An independent test** held sixteen old commands, an old box and an old edge across the raise, and upgraded containers and processes under load. No field was dropped, and no request failed but for one:
an old `recover` that has read `cluster` bars every beat before it reads that again and refuses. Nothing that this release writes can stop it sooner.

## The modules

Before this, the life of apps and the operator's commands left `protocol` for `apps` and `operator`. Three classes had used the operator. `Mover` became an interface alone, and `RosterChoices` and `SpareCopy` moved
down to the roster. Tests of `protocol` that make a cluster need the operator, so they now lie in its module, under their old packages.

**Tests.** `FormatRaiseTest` interrupts the raise at each reply, and lets an old box join at each. `bench.upgrade` runs 0.6.1's own programs.
