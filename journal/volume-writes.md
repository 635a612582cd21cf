# The path of writes, for real databases

**Problem.** PostgreSQL recovered in about 100 s on a volume, and in 4 s on a disk. It made 815,000 trips to the keeper for 8 KiB each, and uploaded 2.5 GB for a table of 300 MB.

## What stays in memory

While an app overwrites writes that nobody has waited for, their packs stay in the keeper's memory, and later writes change them in place. Every save still takes all of them along.
