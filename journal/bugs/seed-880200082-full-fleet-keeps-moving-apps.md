# A nearly full fleet keeps moving its apps (open)

**Found by** small seed 880200082 at d7979ecb, which fails `ComesToRest`. The other 99 seeds of that run passed.

**How it shows.** Eight boxes with 9 GiB in all serve 36 apps, with no fault for ten minutes. In that time 22 slots are handed over because an app's box is full of apps in use, and 26 for balance. No whole minute passes without a move.

**Cause.** It is traced only in part. At the end, slot 4 is moved off a busy box, its app finds no room on the taker, and 2 s later it moves again. So balancing sends apps to boxes that turn out to be full, as in [N27](N27-apps-that-would-just-fit-are-refused.md).
The boxes are so full that apps give way to one another every few seconds. So the memory that a beat reports depends on which apps are awake just then, and a box can seem to have room that it lacks.

**No fix was tried.** One might count the apps that have lately given way as load, or make no move for balance while any box has lately turned an app away.

**Test.** `RestlessFleetTest`, expected to fail. It needs no fault: 20 boxes of 1,000 MiB serve 90 apps of 110 to 370 MiB. Three of six draws had no quiet minute in ten, and the others found one only after six. The seed still fails at 63a67215.
