# F197: a balancer's fast clock made every box look overdue

**Found by** an independent test of the core.

**How it showed.** A balancer wrote the store's `Date` itself, and its clock drifted 6 s or more ahead of the stamps. Nothing could be drained, and a box that edges could not reach kept its hostnames.
From 10 s on, `status` called every box lapsed. No box was sealed early, since a seal takes a whole lease of watching.

**Cause.** A beat's age was `Date` less its stamp, even for a version that the warden had just seen replace another. No box was then fit to take a slot.

**Fix.** A version is no older than the warden's last look at the one before it (`ObservedBeat.seemsSince`). That only ever makes a box look less late. Commands look only once, so they also take the time
that the beat itself gives for its sending, which goes by `Date` (`Beats`).

At a drift of 60 s, a box that took over in an outage of writes still found every beat 34 s old at first sight, and sealed live boxes: in 15 of 30 simulated spells. The thirty writes that end a box's excuse
must have landed while its beat was known to stand. None was then sealed.

**What is left.** That time lags by up to one poll of the roster. That became [F237](F237-status-calls-boxes-lapsed-under-drift.md). `doctor` names the cause.
With a drift of over 10 s a beat can look as if it had been put back, and a death is then known after 20 s and not 7.

**Tests.** `BalancersClockTest` and `FleetReportsTest.aBalancerWhoseClockIsFastMakesNoBoxLookLapsed`.

**Cost.** None known.
