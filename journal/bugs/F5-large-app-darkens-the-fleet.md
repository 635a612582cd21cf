# F5: an import for one large app darkened every hostname

**Found by.** An independent test of the catalog, with no fault.

**How it showed.** 1,100,000 hostnames for one app were imported with exit 0. Every edge then took the catalog for corrupt, and
`recover` lost 4,264 names.

**Cause.** An app's rows share a page, and so do a slot's. Readers refused a page over 64 MiB, and writers had no limit.

**Fix.** `PageRoom` refuses an edit that adds keys to a page beyond 85% of 64 MiB of text or of 16 MiB compressed, and beyond 75%
for an app of over 1,000 rows, so that small customers in the same page go on. `--dry-run` meets the same refusal. Removals and
deletions are never refused. Readers take pages of up to 1 GiB, so a page that 0.4.0 overfilled is simply served, with nothing
lost.

**Tried and weighed.** Refusing in `Page.encode` would block the deletion that cures the page. Checking only when a page is folded
lets it grow through the log, since the edit that folds is seldom the one that added the rows.

**Test.** `HarmedCatalogTest`.

**Cost.** An app has room for about 800,000 names of 40 characters. Each commit that adds a key reads its slot's page first, which
is one more round trip. Not measured.
