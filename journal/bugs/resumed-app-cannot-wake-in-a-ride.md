# An app that was resumed cannot wake in a ride (fixed)

**Found by** an independent test of the core, on 0.7.0, as `resumed-app-cannot-wake-in-a-ride`.

**How it showed.** With `ride-out`, three apps got 503 `bucket-away` for a whole outage while their neighbours woke. Each ran the box's default and had no state. One had been suspended and resumed, and the others' first change of definition had failed.

**Cause.** A box starts an app of which it has nothing stored only on a proof from the edge, or after a read of the catalog. The edge gave no proof for a row that is marked as defined, since an app with a definition needs none.
But that mark says only that the app may have one.

**Fix.** The edge proves the route of every app that stays in its slot (`RouteProofs`). The box alone decides whether it needs the proof.

**Cost.** Requests for apps with definitions carry one more short header to their box, and those apps' entries in a beat one more number.

**Test.** `RouteProofsTest.anAppThatMayHaveADefinitionHasOne`.
