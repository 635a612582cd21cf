# F114 and F115: `recover` ignored pages that it needed, and used pages that it should not

**Found by** an independent test of backup and restore.

**How they showed.** A 10 s copy of a bucket that took 20 additions a second restored without about 2,000 of 40,000 old hostnames, though some 250 of those were readable in it. Nothing said that the
guards on former customers' app names were lost too, and a new customer got such an app (F114). With the head lost, 1,173 names of an import that had been killed went live (F115).

**Cause.** With a head, `recover` read only the pages that it named, and a copy has the pages of its *listing*, which is older. With only the spare copy, it read every newer page, whether or not its commit had landed.

**Fix.** One rule for both: read the head's pages; and only if both families lack a page, read the other versions of those pages. The report then also says that apps with no hostname and no state may be forgotten.

**F114 is still open.** A page that was replaced and deleted between the listing and its turn is in no version in the copy, and `recover` cannot bring it back. Two fixes are left to try: keep replaced pages for longer than a
copy takes, rather than 10 s; and have `hosts export` list the apps that have no hostname.

**Tests.** `MixedBackupTest.olderPagesStandInForThoseThatTheCopyMissed` and `thePagesOfAnImportThatNeverLandedStayOutWhenTheHeadIsLost` fail without the fix. F115's case and both controls pass. F114's still fails: 1,444 names were lost, none of them readable in the copy, and a new customer got a former one's app.

**Cost.** An older page may bring back a hostname that was removed since; the report says to look.
