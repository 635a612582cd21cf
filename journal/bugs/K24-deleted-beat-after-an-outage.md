# K24: a dead member whose beat was deleted stays over 27 s after an outage (open)

**Found by.** The simulator.

**How it shows.** A box and the wardens die in an outage, and the box's beat is deleted. The bucket returns slow, and a new agent takes the name 3 to 9 s later.
The member is still listed 27 s after the return. It is so without the new agent too. On a prompt bucket it left after 21.6 to 23.2 s.

**Cause.** An absent key cannot be watched, so the 20 s begin only when a warden has seen something under the name: its own eviction, or the new agent's beat. A takeover and slow calls come first.

**Tried.** No fix. Counting from the first sight of the absence is unsafe where `If-Match` creates, as `LostBeatTest` shows.

**Left to try.** Count from then on stores that are known not to create.

**Test.** `aDeadMemberWhoseBeatWasDeletedLeavesSoonAfterAnOutage` in `KnownGapsTest`, expected to fail.
