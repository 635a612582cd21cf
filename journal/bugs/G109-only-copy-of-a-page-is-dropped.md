# G109: an upgrade in place drops the only copy of a page, and a backup lacks it (fixed)

**Found by** an independent test of backups and upgrades, with real processes.

**How it showed.** The bucket lost a page of state, and the owner served all 200 apps from its copy. `backup` named 180 as lost, and after SIGUSR2 they were.

**Cause.** A quiet owner never looks at its pages in the bucket, and the next agent starts with no copies.

**Fix.** `PageChecks` reads each page of a slot that a listing does not show with the tag under which the box has read it whole, and writes back what is missing or corrupt. A slot of up to four pages is just read.
That one check runs in a steady round, before an upgrade in place, and before a handover closes the slot. The slot serves meanwhile, so the check needs no time limit. A backup that meets a lost page waits for one round.
The release that hands over must have this, so an upgrade from 0.6.0 does not.

| option | why not |
|---|---|
| List the pages while the slot's apps stop (17d9be92) | The slot was dark, so the listing had 3 s, and the copies were dropped after that. It saw no corrupt page, and wrote nothing back if an inner page had no copy. |
| `backup` orders the write-back, as [`recover` does](G102-recover-destroys-what-an-owner-holds.md) | It promised only to read. This is what 0.7.0 does. |
| Read every page in every check | Not built. A box holds up to 1 GiB in about 60,000 pages. An upgrade has 45 s and a shutdown 125 s, and a million apps have some 350,000 pages, which is over two minutes of the whole spare rate. |

**Cost.** For each slot with pages, one listing or up to four reads in each round. A round is at most 20 s in a small fleet, and about six minutes with 600 boxes and 8,192 slots. If all have pages, that is about 30 listings a second, or 30 to 120 reads;
this is computed, and not measured. A page that lasts until a check is read back once. A drain or a shutdown waits for as long as `state/` cannot be read. A backup of a bucket that has lost state takes a round longer.

**Damage that keeps the tag.** The last check, before a handover or an upgrade, goes on to read the pages that the listing vouched for, until 10 s have passed. That costs a read for each page, and delays a handover by up to as long.
A slot that goes with no such check [keeps its copies](G431-copies-end-with-the-incarnation.md).

**The backup asks, in 0.7.0.** The steady round does not see such damage in a slot of over four pages, and is put off while the bucket is strained, so a backup named those apps as lost.
"A backup only reads" was a choice, and the only obstacle. A backup has just read every page, so it knows which are bad, and now orders their write-back as `recover` does. A sound bucket still gets no write.
If the order is refused or unanswered, the backup waits for a round as before. An operator's drain has no deadline, so it now reads every page before a slot goes.
Reading with no limit at all brought G501 back, where one read never ends, so it stops once no read has ended for 10 s.

**What 0.7.0 left.** A shutdown and an upgrade in place have deadlines, and missed such damage in what they could not read in 10 s. The next agent then emptied the folder. This was called a limit, since damage can always follow
a page's last read. But that proves nothing about a page that was damaged before it, and never read.

**Copies outlast the agent, in 0.7.1.** A copy's file is named by its key, and each incarnation begins by asking what the folder has. For a slot that it holds, it reads each inherited page at the pace at which it used to fetch them again.
For any other slot, it writes back what the stored binding still reaches, and only then drops the copies. That also mends pages after a crash or a power cut. The first plan left held slots to the steady round, which would have read
every page of a box within one round, unpaced, after each upgrade.

An upgrade costs the same reads as before. A start after a crash costs one read for each former slot and each of its pages, once no claims are waiting. The upgrade from 0.7.0 still drops the copies, whose files have only numbers.

**What is left** is [K15](K15-owner-discards-the-only-copy.md): the box's disk goes too, or the damage follows the last read. Until a stopped box starts again, the next owner refuses the page's apps as `state-lost`.

**Reading every page in turn.** A backup's reads leave no trace, and no listing shows this damage. So an owner sees the same with and without it, and can only find it by reading all its pages, all the time.
The commit "Try reading every page of state in turn" does that, with three pages in each round, and has a backup wait until all have had their turn. In one slot whose every page had rotted, on virtual time:

| apps | pages | lost in the backup | the backup took |
|---|---|---|---|
| 40 | 13 | 0 | 69 s |
| 200 | 71 | 0 | 6 min |
| 1,000 | 349 | 0 | 30 min |

A first version counted the pages that the backup could reach. A rotten inner page hides the rest, so it lost 198 of 200 apps. The count must come from a listing.

It works, and was taken out for its cost. A large slot's round goes from one request to four, for ever, which was not run against the large incidents. A backup waits as long for a page that nobody has:
by computation, an hour and a half with a million apps.
It was put back in 7186cbd5, and undone again after an independent test. In a slot that is written to, new pages sort after the cursor, so the old ones never had their turn.
And replaced pages counted towards a backup's wait, which grew to 3,365 s for a slot of 66 KB.

**Tests.** In `LostAppsTest`, those from `aBoxWritesLostPagesBackBeforeItIsUpgradedInPlace` to `aDrainEndsOnlyOnceItsBoxHasReadEveryPage`. Then `aShutdownLeavesThePagesThatItHasNotReadToTheNextStart` and `anUpgradeInPlaceLeavesThemToTheNextAgent` there, the simulator's `PagedStateTest.aBoxThatComesBackWritesLostPagesBackFromItsDisk`, and `PageFilesTest`. The script is `upgrade-in-place-drops-the-only-copy`.
