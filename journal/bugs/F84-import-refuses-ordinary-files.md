# F84: ordinary import files were refused

**Found by.** An independent test of the catalog.

**How it showed.** A first column headed `#`, a remark with a quoted word, and `pr--12.bücher.test`.

**Cause.** A header could not start with `#`. Remarks went through the CSV parser. The Unicode rules forbid hyphens in a label's
third and fourth place, which browsers and our own ASCII rules allow.

**Fix.** A bare `#` may head a column. A remark that does not parse is emptied first. That one Unicode error is ignored.

**Also tried.** Three sample files were written again in 107 ways that people and spreadsheets save them. None was misread, and each
refusal named its line.

**Test.** `HostsFileTest.aTableIsReadAsPeopleSaveIt` and `HostnameTest.spellingMakesNoDifference`.

**Cost.** None known.
