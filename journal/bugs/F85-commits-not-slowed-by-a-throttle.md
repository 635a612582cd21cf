# F85: a throttle does not slow an app's commits

**Found by** an independent test of the core.

**How it showed.** With every third request throttled, one app's commits were written five times a second. The documents say once.

**Cause.** A throttle lowered only the box's total rate, whose reserve in a small fleet is far above ten a second.

**Fix.** `CommitQueue` leaves a second between an app's writes while the bucket throttles. The case measures 1.0 a second, and 9.8 without the throttle.

**A gap.** A throttle that the box answers by slowing down does not count against the bucket's health, so the second came and went: the test failed in 5 draws of 12. It also applies for 10 s after two such throttles.

**Test.** `CommitRateTest.underAThrottleItCostsOneWriteASecond`.

**Cost.** A commit that follows another can wait a second, until 8 to 30 s after the throttle ends.
