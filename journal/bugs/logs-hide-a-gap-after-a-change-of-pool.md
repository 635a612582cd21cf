# The logs hide a gap after a change of pool

**Found by** an independent test of the clients, with the script `logs-hide-a-gap-after-a-change-of-pool`. **Fixed.**

**How it showed.** Between two polls an app went to another pool, wrote 10 lines, and lost that box. The reader got neither the lines nor a gap.

**Cause.** A dead box tells of no stay, so `LogFollower` counts owners by the slot's generation. After a change of slot it had nothing to count from, and took that for no missing owner.

**Fix.** After a change of slot, a line that skips a generation of the app follows a gap. The cursor also names the app's last move, so a slot that was left and taken again counts as changed. Cursors of 0.7.0 are still taken.

**Cost.** A move can raise the app's generation by more than one. So a reader may be told that lines may be missing after a change of pool that lost none.

**Tests.** `LogFollowerTest.soIsOneAfterAChangeOfSlot`, and the two that follow it.
