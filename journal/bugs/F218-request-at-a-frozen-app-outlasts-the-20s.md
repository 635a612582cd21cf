# F218: a request that a frozen app had got its 504 after 55 s, and not 20

**Found by** an independent check of the promises.

**How it showed.** In a long outage, a request that was in flight as the lease lapsed waited for the edge's `--reply-timeout`.

**Cause.** The 20 s began when a reply's bytes were held, and a frozen app sends none.

**Fix.** They begin with the lapse, for every request that an app has (`SlotApps.setLapsed`).

**Test.** `OnDemandAppTest.aRequestThatAFrozenAppHasEndsWhenAHeldReplyWould`.

**Cost.** A request or download that used to outlast a lapse of over 20 s by luck is ended, as the manual says.
