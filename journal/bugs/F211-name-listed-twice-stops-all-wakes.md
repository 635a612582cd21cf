# F211: a leftover that `list` named twice stopped every wake

**Found by** an independent test of apps and drivers.

**Cause.** Each line got a run of its own, and only the last was killed. When the other ended, the search for leftovers finished a second time, and the count of open searches never came back to zero.

**Fix.** Each name counts once.

**Test.** `GuardedDriverTest.leftoverThatIsListedTwiceIsKilledOnce`.

**Seen to fail** in an independent review. With a run for each line, the leftover was frozen a second time, after its kill. The test sees that extra run, and not the wakes that it went on to stop.

**Cost.** None.
