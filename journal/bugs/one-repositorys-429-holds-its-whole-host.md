# One repository's 429 held back every image of its registry

**Found by** an independent test of a greedy customer, as a lead.

**How it showed.** After one 429 with a long `Retry-After`, a box refused to fetch any image from that host, for up to ten minutes.

**Cause.** The box remembered the wait by host. Registries ration accounts and repositories too, so one customer's limit became that of all.

**Fix.** The wait is remembered by repository.

**Cost.** A registry that rations the box's address gets one refused request for each repository, and not one in all.

**Tests.** `DownloadsTest.oneRepositorysRationHoldsNoOtherBack`. `aLongRationIsNamedAndNoAppAsksMeanwhile` asked for two repositories, and so demanded the bug. It now asks for two tags of one.
