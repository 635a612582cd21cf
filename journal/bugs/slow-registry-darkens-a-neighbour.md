# One customer's slow registry stopped its neighbours' downloads

**Found by** an independent test of containers and their images.

**How it showed.** In `slow-registry-darkens-a-neighbour`, an orphan's registry sent 32 KiB a second, and a neighbour was still dark after 165 s. With `DEPLOY=1`, a neighbour's deploy hung, even after the slow app was deleted.

**Cause.** One piece of 16 KiB gave a download the link for a whole second. Nothing bounded the others' wait, and nothing ended a fetch.

**Fix.** A download takes the link only while it gets more than 320 KiB a second. A fetch gives way for at most 10 s in all, or for a minute if it is a standing heir's. A fetch that no run has awaited for 10 s ends, and what it has downloaded stays (`Waiters`). The neighbour was served at its first request, 10 s after the death, and the deploy took 2 s.

**Rejected.** To measure whether the link is full. The box does not know its link's rate, and a customer's fast registry could fill it for as long as it liked.

**Cost.** An orphan whose download takes longer than those times shares the link from then on.

**Tests.** `RightOfWayTest`, and `FetchesTest.aFetchThatNobodyAwaitsEnds`.
