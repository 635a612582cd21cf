# G109: an upgrade in place drops the only copy of a page, and a backup lacks it (fixed on a sound store; the rest is a limit)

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

**What is left.** A shutdown and an upgrade in place have deadlines, and miss such damage in what they cannot read in 10 s. And a copy still goes with a box that dies or cannot write, or if the page is lost in the moments between the last check and the release.
All of these need a store that damages what it has confirmed.

**Why no check ends it.** Until a page is read, a store that has damaged it and kept its tag answers every other call as a sound one does. Each page has a last read before its box's copy goes, and the damage can follow that read.
So more reading, or copies that outlast the agent, only move that moment, and neither was kept. The next owner finds the damage by the page's checksum, and refuses its apps as `state-lost`.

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

**Tests.** In `LostAppsTest`, those from `aBoxWritesLostPagesBackBeforeItIsUpgradedInPlace` to `aDrainEndsOnlyOnceItsBoxHasReadEveryPage`. `soDoesAShutdown` is expected to fail. The script is `upgrade-in-place-drops-the-only-copy`.
