# F189: in an outage of writes, edges refused every request at once

**Found by** an independent test of the core.

**How it showed.** For 20 s the bucket answered reads and took no write. From 5 s after the leases lapsed, every request got 503 `box-silent` with no wait: 94 to 97 of 288 reads. With reads failing too, none failed.

**Cause.** An edge knew an outage only by its own reads. It took a box whose lease had ended 5 s ago for dead, though the box answered every ping.

**Fix.** A box that answers, and says that it has no lease, is not dead, so its requests wait (`Router`). While over half of the boxes say so, the edge counts an outage.
That gives held requests the shares of an outage, and keeps the surge after it from moving slots as unreachable.

An independent test of that found a gap. If the leases outlast the outage, nobody lapses, and a slot that was between owners was refused after 8 s: 55 of 212 reads. Its requests wait for as long as its heir answers.

**Weighed.** Witnesses judge writes by the age of the progress mark. But the mark is late too when every box is dead, whose requests must be refused, and it is on time when only beats are refused.

**Tests.** `requestsWaitThroughAnOutageOfWrites` and the three after it in `OneSidedOutageTest`.

**Cost.** Requests for a box that can neither resume nor be sealed wait for `--hold-timeout` before they are refused.
