# F109: an agent that needed several tries to rejoin forgot its unconfirmed life

**Found by.** An independent test of the core.

**How it showed.** With `ride-out=on`, a site was cut off, its witnesses restarted, and its box could read but not write for 20 s. The box rejoined, and its old hostnames waited for `confirm-down`.

**Cause.** A new beat vouched only for the agent's last incarnation, which was a joiner whose beat never landed, and the agent remembered only four.

**Fix.** The agent remembers, and each first beat names, every incarnation of its own that the roster still has as a member or as unconfirmed.

**Test.** `anAgentThatNeedsManyTriesToRejoinStillSaysThatItsOldLifeHasStopped` in `RideOutTest`.

**Cost.** None.
