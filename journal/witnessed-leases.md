# Witnessed leases

## Problem

Through the bucket alone, the outage that the fleet rides out is shorter than the lease, and failover is longer. A 4 s lease
measured a p99 of 5.4 s, but it rides out only 2 s and needs 800 requests a second.

## Options

| option | judgement |
|---|---|
| A vouch names one beat, and a new beat also renews the short lease | The variant that was model-checked beforehand. Every beat needs a new vouch, and a box with a beat unsettled needs vouches for both. |
| A vouch names a *term*, which many beats can name; only vouches extend the short lease | Built. The box is vouched for before any beat names the term, and a beat costs the witness nothing. |

The term variant keeps the same rules: a vouch counts from when the challenge was sent, names one run of an edge, and binds
for every beat that is acknowledged or unsettled. A warden still needs the beat to be older than the short lease. It was
checked by the simulator, with paused, restarted, delayed and cut-off witnesses and the setting switched under load.

It was model-checked only after it had shipped ([the models](../docs/models.md)). No flaw turned up. A warden that could forget and
watch late, with terms sharing edges, had not finished after 27 million states. The model that finishes has a warden that learns everything
at once, and a witness for each term: both allow every run that the detailed ones did.

The short lease is 3.5 s, so that a pause of 3 s, by far the commonest event of a year, is usually not a death. A witness whose own timer fires late
starts its wait again, so that a paused edge does not condemn every box that it witnesses.

## Result

On separate machines, 100 deaths had a p99 of 4.73 s, against 9.06 s without witnesses on the same fleet. Outages of 12 s and
15 s failed no read and delayed none by more than 0.2 s. No promise was broken, so it ships, off by default. It is three classes in the package
`witness`; the core meets it in `BeatWriter.allowsUntil` and in `Sealer`.

At 3,000 boxes, 33 of 36 deaths took 5.0 s or less, and the worst 6.5 s.

## Weaknesses

- A box that dies with its witness, or loses only the bucket, takes the long lease: 20.7 s in a drill.
- In a mass failure the first batches are placed before the other dead boxes look overdue, since beats are 4.4 s apart. Their
  slots are placed twice.
