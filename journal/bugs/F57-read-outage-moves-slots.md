# F57: an outage of reads moved slots as unwell

**Found by.** An independent test of witnesses.

**How it showed.** Every read failed for 30 s while writes landed. Afterwards some hostnames had another box.

**Cause.** Each box said `unwell`, since its beats got through and its reads did not. When reads returned, a warden saw those that had yet to take it back.
They were by then a minority, so the rule that distrusts a check which most boxes fail did not apply.

**Fix.** A box cannot know whether others can read, but a warden does. For 10 s after an outage of its own reads it records no new `unwell`.
At first only 2 s without an answer counted as one. With nine reads in ten failing, a warden that had just taken over was lucky, and slots moved. Six failures in a row count too.

**Test.** `noSlotMovesAsUnwellWhenReadsReturn` and `norDoesOneWhileAFewReadsGetThrough` in `OneSidedOutageTest`.

**Cost.** A box that really turns unwell just then is emptied up to 10 s later.
