# Leaving only the claim after the seal

Two checks stood between a claim and the first answer. An app with neither state nor a definition waited for a read of the catalog ([K50](bugs/K50-wrong-bit-on-an-edges-disk.md)), and every app waited for a beat
that told of the claim ([K58](bugs/K58-undone-claim-is-made-twice.md)). [A stopgap](lost-site.md) had moved the read before the seal, where a witnessed fleet has no time for it.

## What each gains

All are `bin/simulate scenario`, one run each with the scenario's own seed: 600 boxes and 40,000 hostnames, at 51d5a806 with only the named change added. *Witnessed* is `witness=on witness-lease=1s ride-out=on`.
Requests are the mean for each second of the run, the quiet part included. A change gives a seed another trace, so a tenth of a second at p99 is noise.

| dark p50 / p99 / longest; requests; throttled | before | proven routes | and first heirs |
|---|---|---|---|
| `site` | 7.25 / 8.14 / 8.4; 1,055; 2,550 | 7.30 / 8.40 / 8.8; 846; 1,201 | 6.89 / **7.74** / 8.0; 721; 11 |
| `site`, witnessed | 4.36 / 16.39 / 17.2; 924; 5,318 | 2.95 / 3.60 / 3.8; 549; 1,110 | 2.06 / **3.14** / 3.4; 525; 1,083 |
| `headline-short`: a death a second | 7.09 / 7.89 / 13.9; 635; 2,353 | 7.06 / 7.79 / 10.5; 574; 0 | 6.94 / **7.84** / 14.0; 563; 0 |
| `witnessed-deaths` | 1.27 / 1.65 / 2.1; 383; 0 | 1.27 / 1.61 / 2.9; 339; 0 | 1.18 / **1.44** / 2.6; 334; 0 |

First heirs alone, beside the stopgap, give a `site` 6.89 / 7.70 / 7.9; 993; 2,142. So on a default fleet they are what shortens the dark, and proofs are what saves the requests.
With both, `second-deaths` went from 7.79 to 7.61 s at p99.

**One death misses its 7.7 s,** though its median fell by 0.15 s. With a death each second, 6 of about 1,400 slots had an heir that died too, and those take up nearly half of the slowest hundredth.
A witnessed site is still throttled by its own claims, which is a matter of pace.

## A route proves its slot

| option | verdict |
|---|---|
| The catalog's writer puts a digest of app, slot and version in each row | The plan, and not built. `proof.pml` breaks it with one wrong bit: in the name of a newer row, which then no longer hides the older one. That has a true digest, and the edge's version passes the fence. In `RouteProofsTest` such bits exist. It also leaves out every row from before format 4. |
| The same, and the row must be newer than the last app to leave the slot | Sound, but any deletion would void the proofs of all that slot's older apps. |
| The edge checks a page's own checksum at each lookup | A page has 600 kB. |
| **The edge keeps a checksum for each 512 bytes, taken as it loads a page** | Chosen. A lookup checks the bytes that decide its answer, rows that it passes over included. It then makes a digest of app, slot and version, which the box checks. |

Pages take 0.8% more memory, by arithmetic. The time that it adds to a lookup was not measured. Nothing is stored, so it holds for old rows, and in format 3. The digest has a header of its own, which a box of 0.6.1 drops.
A route with no proof, or with one from before the app's fence, costs a read as before. An owner's beat repeats the proof, so an heir's unasked wake needs no read either.

The standbys' reads and the index of small catalogs are gone. With `ride-out`, a box reads its slots' apps ahead only in format 3, where an edge may be too old to prove anything. That closes [a gap in a ride](bugs/K33-gaps-in-a-ride-out.md).

**What the read caught, and a proof does not:** a bug by which an edge finds the wrong row in intact pages, and a wrong bit in its short list of which page holds what.

## The first heir does not wait for a beat

| option | verdict |
|---|---|
| A standby's beat names each slot that it may claim | The plan, and not built. With witnesses no beat is due between the alarm and the seal, and a crash or a power cut has no standbys. |
| A beat beside the claim | It saves the wait, and no request. |
| The claim is served only until the next beat is overdue | A guard freezes a box's apps together, not one slot's. |
| **Every healthy beat stands for the intent, and the roster says for which slots** | Chosen. It needs no write, and no field in the beat. |

The roster keeps each slot's former heir, so all boxes agree on who came straight after a dead owner. That **first heir** serves as its claim lands, if every beat of its own that the bucket may hold says that it is
serving, and has witnesses or a lease of at most 12 s. A slow bucket lengthens leases, and so retracts the intent in a beat that also tells of all claims so far. Every other claim waits for a beat, as before.

All other boxes act as if the first heir's claim had landed and been forgotten (`Orphan`):

- **They wait** until it is sealed, retracts, or has written two more beats. The first of those may have been on its way. Later heirs are not waited for, so a chain of deaths grows by one lease at most.
- **They skip a generation.** The plan had only the wait. But after the seal nothing tells a forgotten claim from one that was never made, so the heir cannot halt, and would have used the generation again.
- **They await it as a rider,** if it was sealed while it may be riding. The plan had missed this too.

**Costs, on a sound store.** A slot whose first heir dies just before its claim is dark for up to two leases, where a standby used to claim after about 10 s. With `ride-out`, if that heir is lost with its witnesses, the slot
waits as if it had claimed. The roster's snapshot has one more number for each slot. All this needs format 4.

**Two wrong guesses.** Skipping a generation hid a forgotten claim from edges, which had looked for one generation in two boxes. They now remember each claim as they do [a reply](edges-remember.md).
And the outside judge demanded that a claim count exactly once. It now accepts twice, over another box's unreleased binding, if the generation rises by two as well.

**What is weaker.** A forgotten claim that no beat has told of used to be unserved. Now it may have been served for a beat's period, so commits in that time are lost with it, [as any forgotten commit is](bugs/G18-heir-serves-a-binding-that-went-back.md),
unless an edge survives. [That is a limit](bugs/X3-first-heirs-commits-go-with-its-claim.md). The roster also forgot a first heir that was replaced, and then sealed in a ride, once its successor had been replaced too. [That is fixed](bugs/X9-roster-forgets-a-riding-first-heir.md).
