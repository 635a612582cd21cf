# U4: generations fall if the store's clock goes back with its data

**Open.** Found by the documents, which name it as an assumption.

**How it shows.** The bucket goes back or is emptied, its clock steps back by more than the time since the newest forgotten generation was given, and no
box remembers. `recover` starts above all that it can see, and that is below a generation which an app has had.

**Narrowed in 0.6.1.** An edge's `--data` is now [a memory too](K8-unnoticed-restore.md). A box halts the roster on its report, and `recover` starts above that halt.

**Why the rest has no fix.** With no node that remembers, the floor that `recover` picks depends only on the bucket, the clocks and chance. Take a snapshot, run `recover`, and let an app serve above the floor F that it picks.
Put the snapshot and the clocks back, and run it again. It has the same inputs, so its floor F′ is drawn as F was, and by symmetry exceeds F at most half of the time. Without chance, F′ is F.
That holds for every rule, so only an input that did not go back can help. The brief lets no node's clock be that.

| option | why not |
|---|---|
| Start above the operator's clock too | Generations would then run ahead of the store's clock whenever that machine is fast, and a second loss would lower them with no step at all. Waiting for the store's clock to catch up stalls `recover` for as long as the skew, and neither helps if both clocks have one source. |
| Add a fixed margin | The forgotten recovery added it too. |

**Since 0.7.0** `recover --above N` gives such an input. It was first turned down, since whoever knows of the step can set the clock. But storage that fences knows the highest generation even when nobody knows the right time.

**Test.** `ColdStartTest.generationsRiseThoughTheClockGoesBackWithTheDisk`, expected to fail.
