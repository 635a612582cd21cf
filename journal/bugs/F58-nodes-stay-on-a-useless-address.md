# F58: nodes stay on a store's address that never gives a verdict

**Found by** independent tests of stores: a MinIO server without quorum, which throttles everything, and a retired front that says 404.

**How it showed.** Every call went to the useless address while another worked, and the box was sealed.

**Cause.** Any reply but a 5xx counted as health, and a busy connection was kept for ever, whatever DNS said.

**Fix.** Only a verdict counts as health. Three replies in a row without one, counted for each method, close the connection and mark the address. Marking at the first
throttle would make every retry in a brown-out pay a handshake. A connection over 10 s old is also dropped once its address has left DNS. At once would be too often, since S3's name changes every few seconds.

**Tests.** `ConnectionsTest.anAddressThatNeverGivesAVerdictIsLeft` and `aWorkingAddressIsLeftSoonAfterItHasLeftDns`.

**Cost.** More handshakes: on Amazon S3 about one for each busy connection every 10 s, and in a brown-out one for each run of three refusals. Not measured.
