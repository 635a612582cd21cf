# F96: a busy app starved the operator's write

**Found by.** An independent test of the core, with no fault.

**How it showed.** With ten commits a second and an operator 120 ms from the bucket, `--replace` still ran after 130 s and its
hostname was dark. `apps restart --timeout 20s` ran as long.

**Cause.** An order is a read and a conditional write on the binding, which its owner rewrote more often than that. The retries
had no limit.

**Fix.** An operator that has lost for a second touches the slot in the roster. An owner that has just committed, is touched and
finds no order holds its commits for 3 s, or until the order arrives. Both commands then took 6 s, and no request failed. Losing
ends with an error after 90 s, or the restart's own timeout, as it may beside a box of 0.4.0.

**Tried and weighed.** Putting the order itself into the roster would need no pause, but older wardens drop fields that they do
not know.

**Test.** The simulator's `BusyOwnerTest`.

**Cost.** A busy slot's commits may wait 3 s when an operator has business with it.
