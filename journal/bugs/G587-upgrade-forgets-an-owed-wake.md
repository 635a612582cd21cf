# G587: an upgrade in place forgot a scheduled wake that was owed

**Found by** an independent test of ad304d0d. 0.6.0 gives up after one start, with or without an upgrade.

**How it showed.** `upgrade-forgets-an-owed-wake`: a job's starts failed for 75 s, and its box got SIGUSR2 after 65 s. It was never started again.

**Cause.** An agent passed on only its runs. Its successor makes up for the last minute alone.

**Fix.** It also passes on which apps are owed a run, in the new field `owed`.

**Cost.** None. 0.6.0 skips the field, so going back to it forgets the wake.

**Test.** `JobTest.aTimeThatIsOwedPassesToTheNextAgent`.
