# F40: `status` said "none dark" while hostnames were refused

**Found by** independent tests of the catalog and of recovery.

**How it showed.** A name that an interrupted `--replace` had left between two apps got 503 `moving`, and was missing from `hosts list`. With a page of the catalog lost, a new
edge refused everything. `status` exited 0 both times.

**Cause.** `status` judged slots, and read only the catalog's head. The router also judges rows.

**Fix.** `status` reads the name pages, as a new edge does, and so fails on the same damage. It and `hosts list` count a moving name as dark. A list of examples that is cut says how many more there are.

**Tests.** `FleetReportsTest.aNameThatIsStuckInAMoveIsDark` and `aLostPageFailsTheStatusAsItFailsANewEdge` fail on 0.4.0. Both cases and their controls pass.

**Cost.** Up to 256 more reads for each `status`, of the whole catalog's size. It exits 1 during an ordinary move of a name.
