# G602: `NULL` in an import put different customers into one app

**Found by** an independent test of ad304d0d.

**How it showed.** `null-in-an-import-joins-customers`: a list had `NULL` for two missing apps, as `mysql -B` writes it. One customer read the other's count.

**Cause.** `NULL` is a valid name.

**Fix.** A row is bad if its app is such a mark and it has no `app_id`. An export has ids, so it still imports.

**Cost.** A list with no ids cannot name an app that is really called `NA` or `None`. A mark that is not on the list, such as `missing`, is still a name.

**Test.** `HostsFileTest.aMarkForAMissingValueIsNoApp` and `butAnExportMayHaveAnAppOfThatName`.
