# A late last save held its app's visitors without end

An independent test of the changes to volumes found it, with `late-save-holds-visitors-for-ever`. 0.7.0 gave the save up instead.

**How it showed.** An app was moved while its box could not save volumes. Its visitors had no answer in 150 s. At a restart they got 504 after 60 s, though no run had seen them.

**Cause.** The box gave the requests back as `moving`, for which an edge begins its hold again, since a move used to be bounded. At a restart the box kept them.

**Fix.** They go back as `bucket-away` once the handover is called off, or the stop is held up by its volume. At a restart they do so once the save is stuck. All four visitors now got 503 after 25 s.

**Cost.** A visitor who would have outwaited a long save in a move is now refused after `--hold-timeout`. At a restart whose save keeps moving for over `--reply-timeout`, a visitor still gets 504.

**Test.** `VisitorsOfALateSaveTest`.
