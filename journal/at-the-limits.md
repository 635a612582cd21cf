# The container fleet at its limits

## The question

At full size, with 900 containers on 30 boxes and volumes of up to 1 GiB: how long is an orphan dark at light load, at 80% of the fleet's peak, and when a pool is lost under load?
What do the heirs do meanwhile, and why are the last ones last? One machine cannot say, since 30 boxes queue for [its kernel's locks](kernel-locks.md), and the peak needs cores for the edges and the traffic too.

The smallest fleet that answers it has 30 machines of two cores, three edges of four, and a hub of eight.
