# F135: a box whose reads alone were throttled kept its slots dark

**Found by** reading the fix of [F110](F110-read-outage-ends-a-lapsed-box.md), and shown in the simulator.

**How it showed.** After a lapse such a box could not resume, went on beating, and was never sealed. As an heir it claimed nothing, and never called itself unwell.

**Cause.** Any throttle excused a read that hung, for as long as it lasted.

**Fix.** A throttle excuses that only while the box's beats are refused too, as they are on a bucket that is merely busy.

With nine reads in ten throttled for everyone, boxes then called themselves unwell, and slots moved. So a warden records no box as unwell for 10 s after most of its own reads were throttled.
The first version of that (5882a3e) also held in a brown-out, where boxes that failed their health check were then not emptied; the checks of the simulator found it. It needs 30 s with no throttled write.

**Tests.** `aBoxWhoseReadsAloneAreThrottledAfterALapseLosesItsSlotsInTime` and `norDoesOneWhileAFewReadsGetThrough` in `OneSidedOutageTest`; `soItDoesWhenItsReadsAloneAreThrottled` in `DeafHeirTest`.

**Cost.** None known.
