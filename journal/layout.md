# What one conditional write owns

## Problem

With an object per app, a failover costs a read and a write for each hostname. At a million hostnames the simulator had
rebound 78,634 of a lost pool's 333,333 after 85 s, and the cold start took 865 s. Both break the 60 s promise. That run had 150
boxes; with 3,000, their beats would leave less of the budget still.

## Options

Both built layouts are the same code. The catalog deals app number *n* to slot *n* mod *limit*, so a limit above the number of
apps gives each app an object of its own. That was the default up to 5232892, the [baseline](baseline.md); cd51c02 changed it.
It remains as `init --slots`, since it is only a number.

Simulated at the reference size, one seed each, at 6257cc4:

| slots | a pool rebound | cold start | fullest box | at the growth size |
|---|---|---|---|---|
| One per app (40,000) | 19.9 s | 42.9 s | 1.00 | Broken, as above |
| 65,536 | | | | Broken: the cold start passed 60 s |
| 32,768 | 17.8 s | 36.2 s | 1.12 | Not run |
| **16,384** | 13.5 s | 20.6 s | 1.11 | A pool rebound in 28.8 s; fullest box 1.09 |
| 8,192 | 11.0 s | 13.0 s | 1.05 | Not run |

Two other layouts were weighed and not built:

- **Hashed slots.** An app's slot needs no record, but every slot is in use even in a fleet of twelve hostnames, slots fill
  unevenly, and the count can never change. Dealing apps round costs nothing extra, because the catalog must exist anyway.
- **Pages of bindings with many owners.** Fewest writes, but owners contend for a page, and a commit would no longer be fenced
  by its own binding.

## Choice

16,384. Half as many is faster, but leaves 2.7 slots a box at 3,000 boxes, so one slot more is over a third more load. It also puts 122 apps
and up to 500 KB of state behind each commit. Twice as many only just meets the 18 s target. Up to 16,384 apps, each still has an object of
its own, and the limit can be raised on a running fleet.

## What we gave up

- **Heirs do not prefetch.** A claim is a read and a write. With few slots there was no need to halve that, and a prefetched
  tag is stale for exactly the busy apps.
- **A hostname's generation is its slot's.** Offsets for each app would have spared the neighbours a restart when a hostname is
  re-added or replaced, at the price of a second counter in every check.
- **One hot app cannot be moved alone**, or kept in one pool, once it shares a slot. A slot can be, since the roster records each heir.
- **Cold start pays two requests a slot, or three.** The operator creates the object, so that a missing one is always damage.
  See below.

## Cold start without the read

Up to 4bc8481 each slot cost a create, a read and a claim, and an heir with no edge to tell it learnt at its next poll.

| 600 boxes, 40,000 hostnames | simulated | drill |
|---|---|---|
| Create, read, claim (4bc8481) | | 31.9 to 32.4 s, a process for each box |
| The first heir claims against the blank object's tag | 23.7 s | |
| And boxes poll every 2 s until slots are first placed (bc873a2) | 18.5 to 19.9 s | 20.0 s, 100 boxes to a process |

At 3,000 boxes and a million hostnames the drill took 57.7 s, of which the import was 32.5 s. That was on one busy machine, 100 boxes
to a process. The earlier 70 s was on separate machines.

The operator checks that every tag it got back is the body's MD5, and only then says in the roster how it made the objects. So no
claim is wasted on a store with other tags, and 0.1.0 skips the field. The claim is conditional like any other.

One case needs care. Where `If-Match` creates a missing key, an unread claim would hide a deleted binding. So the roster forgets the
blanks as soon as one of those slots gets a second heir or an order. A first heir that has not yet heard of the second can still
recreate a binding that was deleted meanwhile. A claim that reads has the same gap, between its read and its write, but a shorter one.

Not built: letting the heir create the object, at one request a slot. A 0.1.0 box would take the missing object for damage.

## Why 65,536 slots broke

It is the throttle, and no defect. At 3,000 boxes, beats and polls leave 1,260 requests a second. Even unread, 65,536 first claims
take 52 s after a poll of up to 10 s. Simulated at bc873a2, under a budget of 3,000:

| slots | one survivor of 600 has rebound all | cold start at the growth size |
|---|---|---|
| 32,768 | 43.2 s | Not run |
| 65,536 | Not within 65 s | 63 s from the import's end, which breaks the 60 s promise |

So the commands warn above 11 slots for each request a second. They refuse more than 65,536, the largest power of two at which a lone
survivor's word always fits a link message. Splitting the word was rejected: a 0.1.0 edge takes the first word on a link as complete.
