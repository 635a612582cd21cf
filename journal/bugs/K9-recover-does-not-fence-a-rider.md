# K9: `recover` ran beside a box that rode out an outage

**Found by** reading; shown by an independent test of witnesses.

**How it showed.** A site was cut off and riding. The operator set `ride-out=off` and ran `recover`, which asked nothing. Two boxes then served one app.

**Cause.** `recover` asked only what the settings say now. A box that is cut off follows what they said when it last read them. And when the settings were lost,
"not known to be on" was taken for off.

**Fix.** `RiderCheck` refuses without `--none-cut-off` if any stored beat says that its box rides, or if no settings can be found. It looks before the halt, so that most refusals
change nothing, and again after the wait, when boxes have put the settings back (K5) and before the seals erase the beats' terms.

**Tests.** `RecoveryTest.aBeatThatRidesOutStopsARecoveryThoughRideOutIsOff` and `withNoSettingsLeftARecoveryNeedsTheOperatorsWord` fail on 0.4.0. The first case and its control pass.

**Still open**, by reading: a warden stops taking a lost beat for a rider's 60 s after `ride-out=off`. It has no test yet.

**What no fix can reach.** A backup from before `ride-out=on`, restored while every box is cut off, is the same bytes as the bucket of a fleet that never rode.

**Cost.** `recover` on an empty bucket with no box running needs the flag, and says so only after 22 s. It also refuses for a beat or two after `ride-out=off`, as the control showed.
