# F266: `recover` passed over a live box whose beat the store denied

**Found by** an independent review of [F251](F251-recover-leaves-a-denied-beat-unsealed.md), on real processes.

**How it showed.** A balancer's `Date` is 130 s ahead of the stamps, one beat gives false 404s through a recovery, that box cannot read the roster, and no edge runs. The box was dropped unbarred, and two copies of an app ran for 3 to 4 s.

**Cause.** A 404 is believed of a beat that is listed as two minutes old, and under that drift every beat is. Both passes of `BeatFence` skipped it.

**Fix.** A beat that the second pass lists and cannot read must have been barred, or have had the same tag at the first. In that case it has stood for longer than any lease. Otherwise `recover` refuses, and the fleet stays halted. That takes no clock of the store's.

**The first fix was incomplete**, as a second review showed in the simulator. A box counted as barred once its bar was sent. If the bar lost to a renewal and the next read got a false 404, the box escaped the rule. Now any read that finds nothing makes the beat unread, and not barred by that pass.

**Tests.** In `DamageTest`: `aRecoveryDoesNotPassOverADeniedBeatThatIsBeingRenewed` and `aRecoveryDoesNotCountABarThatLostToARenewalOfABeatThatIsThenDenied`.

**Cost.** If a beat is deleted between the second listing and its read, `recover` must be run again.
