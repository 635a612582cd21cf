# F219: a hostname stays dark if its slot's object is lost just as it moves there (open)

**Found by** reading `status`, and shown in the simulator. It was not tried on real processes.

**How it shows.** A hostname is given to another app, whose slot must rise above its floor. The bucket loses that slot's object before its owner has read the order, which usually takes a moment.
Two minutes later the slot is still below the floor. By reading, edges then answer 503 `moving`, `status` exits 0, and `recover` ends it.

**Cause.** The owner [writes its own copy back](K15-owner-discards-the-only-copy.md), which lacks the order. A command waits for its fences, but not for a raise. `status` reads no binding of a quiet fleet, so it compares no floor.

**Left to try.** The owner could read its slot's page of the catalog after the write-back, and order itself above every live row. Or an edge that holds a hostname for this reason could give the order again.
Neither has been tried. Waiting for the raise before each commit would lengthen the time for which a moving hostname is held.

**Test.** `LostBindingTest.aHostnameThatHasJustMovedThereIsServed`, expected to fail.
