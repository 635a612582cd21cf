# What one conditional write owns

## Problem

With an object per app, a failover costs a read and a write for each hostname. At a million hostnames the simulator had
rebound 78,634 of a lost pool's 333,333 after 85 s, and the cold start took 865 s. Both break the 60 s promise. That run had 150
boxes; with 3,000, their beats would leave less of the budget still.

## Options

Both built layouts are the same code. The catalog deals app number *n* to slot *n* mod *limit*, so a limit above the number of
apps is the brief's object per app. That was the default up to 5232892, the [baseline](baseline.md); cd51c02 changed it.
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
- **Cold start pays three requests a slot.** The operator creates the object, so that a missing one is always damage. That is why
  the 25 s target is missed.
