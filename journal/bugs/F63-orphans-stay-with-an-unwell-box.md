# F63: orphans stay with a second unwell box

**Found by** an independent test of the core.

**How it showed.** Of five boxes, two could beat but not read, and a third died. Some of its hostnames had no owner after 111 s.

**Cause.** Only a fifth of the fleet is emptied for being unwell. The rest stayed heirs of slots that they could not claim.

**Fix.** An unwell heir's slots get standbys. A standby takes an orphan and nothing else, so the cap still keeps one bad health check from emptying the fleet. The case is rebound in 22 s.

**Test.** `UnwritableBindingsTest.orphansOfUnwellHeirsAreRescuedWhateverTheCapOnEmptying`, also with over half unwell.

**Cost.** One read, and the preparing of its apps, for each such slot. In fleets of over about 600 boxes only the first few hundred slots get a standby.
