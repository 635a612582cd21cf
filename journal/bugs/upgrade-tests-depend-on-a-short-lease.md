# The tests of upgrades failed on a busy machine

**Found by** `UpgradeIT`, twice before the release of 0.7.0, and once more at a load of 200: "the new process did not take over within 1.8 s".

**Cause.** A box rightly calls an upgrade off unless it fits well within its lease. The class had a lease of 4 s, so the machine's load decided whether an upgrade went through. One test had been given 20 s, and seven kept the risk.

**Fix.** All have 20 s. Only one relied on the short lease: its streams had to outlast the lease that a retired agent last had. It now waits for a whole lease under load, where it used to count on the edges' lingering.

**Cost.** The class takes about 40 s longer.
