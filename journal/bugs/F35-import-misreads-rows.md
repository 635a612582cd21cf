# F35: an import misread rows in silence

**Found by.** An independent test of the catalog.

**How it showed.** With exit 0, a row that was commented out went live, rows above the header vanished, and two ditto marks
swallowed a row.

**Cause.** A `#` counted only if the hostname was the first column, to allow for row numbers such as `#1`. Rows above the header
were checked only in their first cell. Any quoted cell could span lines.

**Fix.** `#` and a space is always a remark. Row numbers are data if every row has one. Any other `#` before a hostname is
refused, as are a hostname in its column above the header, and a quoted cell of several lines that holds a row.

**Test.** `HostsFileTest`.

**Cost.** A note of several lines in which a hostname stands between delimiters is refused, with its line.
