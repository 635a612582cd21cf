# F105: `recover` overwrites a cluster whose prefix is `beats`

**Found by** reading, beside F25, and then shown with the commands of 0.4.0.

**How it showed.** One cluster was at a bucket's root and one under `beats/`. After the first one's `recover`, the second's commands said "the object 'cluster' is corrupt". The prefixes
`rosters`, `apps`, `catalog` and `catalog/pages` came through the same trial unharmed.

**Cause.** `beats/cluster`, `beats/roster` and `beats/edges` are also the keys of three boxes' beats, and `recover` replaces a beat that it cannot read.

**Fix.** The keys are truly ambiguous, so `init` makes no cluster under such a prefix. One that exists already keeps working, and keeps the risk until it is moved.

**Test.** `CommandsIT.noClusterIsMadeAmongAnothersBeats`. The fix costs nothing.

**What is open** is shown by `open-bugs/F105-recover-overwrites-a-neighbour.cjs`, which is expected to fail.
