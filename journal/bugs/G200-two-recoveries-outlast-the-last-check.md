# G200: two recoveries of 600 boxes outlast the simulator's last check (open)

**Found by** the simulator: `bin/simulate replay 91000002 --size reference` at ce43b039.

**How it shows.** `Recovers` fails at 463.9 s, with 27,835 hostnames dark. The one that it names has no owner, since `recover` released its slot.

**Cause.** Objects were lost near the end of the faults, in an unfinished move, and the simulated operator ran `recover` twice. The check's 30 s begin 100 s after the last fault, even during a recovery.
The seed was replayed with a check that goes on after its first failure:

| seconds | |
|---|---|
| 307.8 to 381.0 | The first `recover`. The faults end at 332.4. |
| 383.0 to 449.9 | The second |
| 450.1 to 459.2 | All 600 boxes join. |
| 459.1 to 472 | All 8,192 slots are claimed. The check fails at 463.9. |
| 485.9 | Every hostname has been served through all three edges. The rest of the seed passed. |

So the fleet does recover. The promises set no deadline until `recover` has finished, and every slot was rebound within 22 s of that. Seed 7220010 [of 0.6.0](../campaigns-0.6.0.md#before-the-release) looks the same, and was not replayed.

Reference seed 92100003 at 0f979220 looks the same. Bindings went back six times, and `recover` ran three times in a row, for 71 s, 86 s, and 79 s until the check failed. It was not run on past that.

**Not tried.** Counting from the end of the last recovery, which loosens the check. Making `recover` faster: 25 s of each run is the wait for rides, and the rest is speed work.

**Test.** `KnownGapsTest.sixHundredBoxesServeSoonAfterDamageThatComesAsARecoveryBegins` is expected to fail. It takes 174 s of the 130 allowed on a bucket that is 100 ms slower, which stands in for the move. Without that it took 120 s.
