# K1: a forgotten beat gets a serving box sealed

**Not fixed.** `open-bugs/K1-forgotten-beat-seals-a-serving-box.cjs` shows it on real processes, and is expected to fail.

**Found by** the simulator.

**How it shows.** The store acknowledges a beat and goes back to the one before, unseen by any warden. The box is then cut off. It is sealed when the older beat's lease ends,
and its apps run beside their successors until the newer one's does. Edges send it nothing, and its commits are refused once the slot is claimed. It takes a store that breaks its contract.

**Why there is no cheap fix.** Take two runs. In one the box dies after beat V. In the other it writes a later beat an instant before the seal arrives, hears that it landed, and is cut off, and the
store goes back to V. Every other node sees the same in both, and in the second the box serves for a whole lease from the seal. So while one object gives the lease, every heir of a silent box must wait that long
after the seal. The forgotten beat may have stated 20 s.

| option | result |
|---|---|
| Keep the sealed box in the roster for 20 s | Built: see the commit "Try waiting the longest lease after a warden's seal". Its test passes. But it breaks promise 3: 16 of the 29 tests of silent boxes, outages, brown-outs and heirs failed, nine of them on the 45 s or the 15 s after an outage. |
| Drop it at once, and let heirs claim but wake nothing for 20 s | Not built. By the sum of the deadlines it keeps both, with 9 s to spare at 600 boxes in a brown-out. Every usual failover would take about 28 s instead of 8, which is longer than an edge holds a request. |
| Write each beat and seal to two keys | Not built. It needs no wait, but doubles the beats, cannot run beside 0.4.0, and fails if both keys go back together. |

So a fix is possible, at one of those prices. Neither wait helps if the store forgets the seal too, and the box can still beat.
