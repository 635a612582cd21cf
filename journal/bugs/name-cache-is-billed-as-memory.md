# The kernel's cache of names was billed as a container's memory

**Found by** an independent test that replayed other systems' bug reports.

**How it showed.** In `name-cache-is-billed-as-memory`, an app looked for 900,000 missing files. It was billed for 354 MiB in place of 3, and a neighbour got `overloaded`.

**Cause.** `Accounts` left out the cache of files, but not that of their names.

**Fix.** It leaves out `slab_reclaimable` too. The app was billed for 3 MiB, and the neighbour was served. That ran on cgroup v1, and v2 was tried only on copies of its files.

**Cost.** Cgroup v1 does not tell reclaimable kernel memory from the rest. So there an app's page tables and pipes are not billed either. They still count toward its limit, and against the machine's free memory.

**Test.** `AccountsTest`.
