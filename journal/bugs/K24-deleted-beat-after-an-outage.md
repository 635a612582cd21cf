# K24: a dead member whose beat was deleted stays over 27 s after an outage (open)

**Found by.** The simulator.

**How it shows.** A box and the wardens die in an outage, and the box's beat is deleted. The bucket returns slow, and a new agent takes the name 3 to 9 s later.
The member is still listed 27 s after the return. It is so without the new agent too. On a prompt bucket it left after 21.6 to 23.2 s.

**Cause.** An absent key cannot be watched, so the 20 s begin only when a warden has seen something under the name: its own eviction, or the new agent's beat. A takeover and slow calls come first.

**Tried.** No fix. Counting from the first sight of the absence is unsafe where `If-Match` creates, as `LostBeatTest` shows.

**The arithmetic.** A trace took 29.5 s. With no call failing and no wait to spare, the first box after the wardens needs:

| step | seconds |
|---|---|
| Find the bucket back, and wait for its rank | 2.5 |
| Read the roster, list, read the roster again, and write the eviction | 2.2 |
| Watch the eviction | 20.2 |
| Seal it, and write the roster | 1.1 |
| The last box polls | 0.6 to 1.6 |
| **In all** | **26.6 to 27.6** |

So trimming calls cannot keep the 27 s; only an earlier watch can. On a store that does not create, counting from the absence would gain 3 s. But it is less proof: a key that is put back, or a false 404, lets the box beat in between. It was not built.

Eight later draws took 29.7 to 31.1 s. In one trace, 2 s of that were lost when the watch passed to a new warden through the mark, which can prove only what it says.

Seed 571000473 looked like a case of this, and [had another cause](seed-571000473-lost-seal-is-waited-out-again.md).

**Test.** `aDeadMemberWhoseBeatWasDeletedLeavesSoonAfterAnOutage` in `KnownGapsTest`, expected to fail.
