# F187: an agent that came back with another `--endpoint` did not relieve the old switch

**Found by** reading, in an independent test of the drivers' fixes.

**Cause.** A driver's switch kills whatever `list` names, until that has been empty four times. The next guard knew it by the box's name, bucket and endpoint, which `list` does not depend on. So it would have killed the new agent's apps for up to two minutes.

**Fix.** It is also known by the driver's path and environment.

**Test.** `DriverIT.itDoesSoTooIfItSpellsTheEndpointOtherwise`.

**Cost.** None.
