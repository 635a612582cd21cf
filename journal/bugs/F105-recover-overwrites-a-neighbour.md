# F105: `recover` overwrites a cluster whose prefix is `beats`

**Found by** reading, beside F25, and then shown with the commands of 0.4.0.

**How it showed.** One cluster was at a bucket's root and one under `beats/`. After the first one's `recover`, the second's commands said "the object 'cluster' is corrupt". The prefixes
`rosters`, `apps`, `catalog` and `catalog/pages` came through the same trial unharmed.

**Cause.** `beats/cluster`, `beats/roster` and `beats/edges` are also the keys of three boxes' beats, and `recover` replaces a beat that it cannot read.

**Fix.** `init` makes no cluster under such a prefix. That left those that exist at risk, on the view that the keys are ambiguous. Their bodies are not: if `beats/cluster` holds a cluster object,
`recover` replaces none of the three keys. It still bars any that holds a real beat. The operator of the outer cluster must not name a box `cluster`, `roster` or `edges`.

**Tests.** `CommandsIT.noClusterIsMadeAmongAnothersBeats` and `RecoveryTest.aClusterWhosePrefixIsBeatsIsLeftAlone`.

**Cost.** Two more reads in a recovery.

**Without the fix,** as an independent review ran it. `aClusterWhosePrefixIsBeatsIsLeftAlone` counts five fenced boxes for two.
