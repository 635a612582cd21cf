# A reply overtook stores into a mapped file

**Found by** a review of what 0.7.0 assumes of Linux. The manual named the exception, but also promised what a SIGKILL would leave.

**How it showed.** An app stores into a mapping with no `msync`, and answers. If its box dies within about half a minute, the heir lacks the store. Snapshots had the same gap.

**Cause.** The keeper saw a store only when the kernel chose to write the page back.

**Fix and cost.** Replies, commits, packets, saves and snapshots first have the pages written back. [The decision](../mapped-stores.md) has the options and the figures.

**Tests.** `MappedStoresTest`, `MappedStoresGateTest` and `KilledKeeperIT`.
