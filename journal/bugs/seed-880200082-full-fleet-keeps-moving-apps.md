# A nearly full fleet keeps moving its apps (open)

**Found by** small seed 880200082 at d7979ecb, which fails `ComesToRest`. The other 99 seeds of that run passed.

**How it shows.** Eight boxes with 9 GiB in all serve 36 apps, with no fault for ten minutes. In that time 22 slots are handed over because an app's box is full of apps in use, and 26 for balance. No whole minute passes without a move.

**Cause.** It is traced only in part. At the end, slot 4 is moved off a busy box, its app finds no room on the taker, and 2 s later it moves again. So balancing sends apps to boxes that turn out to be full, as in [N27](N27-apps-that-would-just-fit-are-refused.md).
No fix was tried, and only that seed shows it.
