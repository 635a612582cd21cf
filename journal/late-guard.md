# A deadline is never brought forward

**The problem.** The agent told its guard of a shorter lease and then sent the beat that stated it. The two travel on different threads, so
the beat could land first. If the agent then stopped, the guard kept the old deadline and the box was sealed with its apps running: for up
to 18 s after a change from 20 s to 2 s. Leases shorten after every join and brown-out, and whenever a beat names a witness. The simulator
told the guard at once and so never saw it. With a late guard (`LateGuardTest`), `SealedMeansStopped` failed in both cases.

| option | covers | costs |
|---|---|---|
| The guard acknowledges a shorter deadline before the beat leaves | The guard only. Edges that were cut off keep the longer word. | A message, a wait in the beat's path, and the same in every embedding. |
| **No beat states terms that end before the last deadline given out** | Guard, edges, request threads, embedded apps | A lease shortens only as time passes: 12 s from 20 s to 8 s. |

The second needs no message to arrive at all. Two details keep its cost away from the usual cases. A new box promises nothing on its
20 s joining beat. A box that wants a witness promises only a short lease ahead, so that it can name one as soon as it vouches.
