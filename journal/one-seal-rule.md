# One rule for sealing

**Problem.** When writes fail, a live box looks dead. Wardens had gathered excuses for it: a grace timed by reads, runs of three, twelve or 18 of 20 verdicts, 20 s while
beats were hard, 34 s for an unwell box, and thirty writes that overrode the rest. Each mended the one before it ([F55](bugs/F55-throttled-writes-seal-live-boxes.md),
[F159](bugs/F159-twelve-verdicts-keep-dead-boxes.md)). All of them guessed from a few writes what a warden can find out by writing.

**Rule.** A warden that sees a late beat writes its own four times a second. Only the time between two that both landed counts towards the grace.
It only delays a seal, so the models are unchanged. All figures are simulated or calculated.

| option | chance that a live box loses a race, at the worst rate of failures | outcome |
|---|---|---|
| Twelve of the warden's writes have landed | 1 in 4,096 | A prototype failed 6 of 453 incidents. Twelve writes take 8 s in a brown-out. |
| Twelve in a row | small | Not built. It never ends when half of the writes fail. |
| Most other boxes have beaten three times | about 1 in 200 | Not built. A box that succeeds waits a period, so it is no fair race. |
| **Time between two landed writes** | 0.28 for each quarter second, or 2 in 10 million for a grace | Passed every incident about outages and refusals at its first run. |

The chance assumes that a box tries as often as its warden. So a failed beat is retried within 0.4 s at 600 boxes, where it backed off to 0.8 s or a period. Larger fleets and slow buckets give
fewer tries and steps, and rely more on the lull.

Two conditions remain. The **lull** restarts half of the grace whenever a lapsed box comes back, since a cold store does not fail at random. A box that called itself **unwell**
may be waiting to read the roster, so the same clock is kept for those reads.

## What it gained

| | before | after |
|---|---|---|
| Lines, in "Seal by one rule" | | 485 removed, 235 added |
| Public methods of `BucketHealth` | 35 | 30; the rest pace requests, and were left alone |
| A lone survivor knows of 599 deaths, after an outage that ends in the worst brown-out; 12 seeds | 14.3 to 17.8 s, six over 15 | 12.5 to 13.9 s |
| Live boxes sealed in 600 spells of 60 s: 6 or 30 boxes, 65 to 90% of writes refused | 0 | 0 |
| All served after outages of 15 s and 25 s, at 600 boxes; one seed | 1.33, 1.64 s | 1.03, 1.14 s |

The survivor's first seal comes 2 s sooner, because its ordinary beats count while it waits its turn, and failed reads no longer slow the grace. Its two builds differ in other changes too.
The spells are too few to tell the rules apart. The last row is presumably the quicker retries; it was not measured without the spread phases.

## What went wrong

- The clock ran while a listing was 4 s on its way, so live boxes looked overdue and orphans piled on a few heirs. Silence now ends half a second after the listing was asked for.
- A joiner was judged deaf only at its next beat, up to 4 s late.
- A beat that was put back was doubted only if a read of the roster had already shown the step of the store's clock. With other timings the listing came first. Either now does.

## Changes that queued in an outage

150 boxes on 750 requests a second, with 400 deletions sent to the edges during an outage of 20 s. Seconds until every box has resumed, at four seeds.

| | |
|---|---|
| With no deletions | 0.72, 0.84, 0.68, 0.90 |
| With them | 1.02, 1.00, 1.56, 1.12 |
| Each change waits 2 s after its own first answer; not kept | 1.02, 1.10, 1.56, 1.12 |
| **Changes try seldom while their edge finds the bucket away, and wait 2 s after** (`BoxesFirst`) | 0.82, 0.66, 0.70, 0.82 |

The harm came from retries sent before any change knew of the return. A command on an operator's machine is not held back.
