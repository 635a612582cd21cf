# F66: a ninth edge could not report a box

**Found by.** An independent test of witnesses.

**How it showed.** After one complaint, eight edges held the eight places for reports, seven with nothing to say. A ninth lost its path to another box, whose hostnames stayed dark there.

**Cause.** The limit, which is there to spare the one object from contention, applied to complaints as to second opinions.

**Fix.** A report always has a place if it names a box that the others do not blame yet, and that fewer than eight complain of.

**Test.** `aComplaintIsHeardThoughEightOtherEdgesHaveReports` in `EdgeDirectoryIncidentsTest`.

**Cost.** One more write every 4 s for each such edge.
