# One container's unanswered lookups broke its neighbours' DNS

**Found by** an independent test of containers and their images.

**How it showed.** In `neighbours-lookups-break-dns`, one container asked 250 times a second for a name that got no answer. Of a neighbour's 32 simultaneous lookups, 15 failed and 8 took 5 s.

**Cause.** One container could take all 1,024 shared places, which left each of the others 8.

**Fix.** Beyond its 8, a container gets a place only while it has fewer than half as many as are free. One takes at most 342, and four leave a neighbour over 64. All 32 lookups were answered at once.

**Rejected.** A fixed bound, such as 128. Eight containers would then take all.

**Cost.** A lone container has a third of its former lookups in flight.

**Test.** `LookupsTest`.
