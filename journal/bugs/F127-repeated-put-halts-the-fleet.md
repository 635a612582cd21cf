# F127: a balancer that repeated one put halted the fleet

**Found by** an independent test of the core, with nginx in front of the store. It came in with the fix for F26.

**How it showed.** A store node applied a release and dropped the connection. nginx sent the put again, as it does by default, and the box got 412. By the time that it read the binding back, the heir had claimed it.
The box took that for a binding that "passed to another box while its owner lived", and halted the fleet.

**Cause.** `ConditionalWrite` said that a write may have landed only if it had itself sent two copies. Anything on the way can send a second.

**Fix.** Once a release has been sent, a later owner proves nothing. The same mistake answered 409 for a commit that the heir had: it is now 503 if the binding has been claimed and is more than one write further on.
The catalog's commits had it too. The simulator has the fault, as `REPEATED`.

**Option.** Dropping the count of copies altogether is simpler. But an owner whose binding is lost just as it releases would then no longer write it back (K15).

**Tests.** Both in `RepeatedPutTest` fail without the fix.

**Cost.** A rollback that only a releasing owner could see, and that leaves the binding's sequence and generation no lower, goes unnoticed. A fenced commit gets 503 more often, and 409 less.
