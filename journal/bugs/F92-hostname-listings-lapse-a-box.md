# F92: eight impatient clients of `/v1/hostnames` cost a box its lease

**Found by** an independent stress test, with 40,000 hostnames on one box.

**Cause.** Every request queued a sort of all the rows on the protocol thread, whether or not its client was still there, and nothing bounded that queue. Only the JSON was
written elsewhere.

**Fix.** `HostnameListing` has a thread of its own, which also decodes the catalog's pages. The protocol thread only carries the reads. One listing is made at a time, for every client
that still waits. Moving just the sort would have left the decoding and the merge with the log, which grow with the hostnames too.

**Test.** `HostnameListingIT` compares the protocol thread's CPU time with the process's, and fails on 0.4.0. The first case passes (6,198 lookups, no lapse), and so does its control.

**Cost.** One more thread in a box that is asked. The box still grew from 129 to 675 MB in the case, against 2 GB.
