# One slow handshake made the next short outage lapse a lease

**Found by** an independent test of leases, with the script `https-outages`. It broke L8. The bug came with [the fix for a slow store](N14-slow-store-is-buried-under-handshakes.md), and was in no release.

**How it showed.** A box reached its store over HTTPS. One new connection took 3 s over its handshake, and the others were prompt. Soon afterwards an outage of 4 s swallowed every connection, and the lease lapsed in three runs of three.
After a handshake of 8 s, an outage of 2 s got the box sealed.

**Cause.** The handshake that ended last spoke for the store, which then counted as slow for 10 s. A slow store got one new connection in the time that this handshake had taken, even for a beat. One that fell into the outage used up the turn.

**Fix.** There are two rules, both in `Handshakes`.

- A slow handshake says nothing of the store if a prompt one ended while it was under way.
- Each copy of a beat that is sent 4 to 6 s after the first may open one connection at once. From then on the beat waits at most 2 s for one, which is within a warden's grace.

The first rule alone is not enough, since the store may truly have been slow just before the outage. A variant of the script made every handshake take 4.3 s. The lease lapsed in two runs of four before the fix, and in none of four after it.
The second rule also covers a handshake that was lost long ago, which made the store count as silent from the start of the next outage.

| other option | why it was not built |
|---|---|
| Beats never wait | That is two handshakes a second from every box whose beat is late, which is how the store was buried. |
| The last copies get a connection every 400 ms | The very last is sent 270 ms before serving stops, and cannot wait for a turn. |

**Afterwards** the script lapsed no lease in eight outages of 2 to 4.5 s that followed a handshake of 3 or 8 s, nor in four without one.

**Cost.** A slow store gets a few more handshakes from a box that is about to lapse, once until a beat is answered. The [drill with a starved store](../under-strain.md#a-store-that-is-short-of-cpu) and 120 boxes showed no harm, in one run of each:

| the store runs for | client | boxes with a beat in each 5 s after the pause | connections in that time | lapses | sealed |
|---|---|---|---|---|---|
| 15 ms in 100 | before | 119, and then 120 | 457 | 120 | 0 |
| | after | 120 throughout | 437 | 120 | 0 |
| 4 ms in 100 | before | 42, 62, 69, 88, 48, 95, 62, 66, 47 | 1,921 | 209 | 4 |
| | after | 69, 65, 92, 112, 78, 114, 101, 92, 68 | 1,608 | 234 | 1 |

After a store has truly been slow, other calls still wait for their turn or for the beat's connection. Commits came back up to 1.5 s after such an outage.

**Tests.** In `HandshakesTest`: `oneThatIsSlowWhileAnotherIsPromptDoesNotMakeTheStoreSlow`, `aBeatGetsItsLastTriesThoughTheStoreWasSlow` and `aBeatGetsItsLastTriesThoughAHandshakeWasLostLongAgo`.
