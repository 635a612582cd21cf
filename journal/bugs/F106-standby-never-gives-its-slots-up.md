# F106: a standby never gives its slots up

**Found by** an independent test of the core.

**How it showed.** A standby had claimed slots for a slow heir. Once it was drained, or edges could not reach it, it still held them after 70 s, beside a healthy box.

**Cause.** A standby holds its slots for as long as it is named, and was replaced only if it went silent.

**Fix.** One that must give its slots up is replaced too. If no other box is able, the slot gets no standby, and goes to its slow heir.

**Test.** `LateClaimsTest.aStandbyThatIsDrainedGivesUpWhatItTookForASlowHeir`.

**Cost.** Not measured. A replaced standby opens its slot to all, as before.
