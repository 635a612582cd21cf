# Tests of 0.7.0 that failed only now and then

[The earlier ones](flaky-tests-0.6.1.md) have a page of their own.

## A sweep took the test's orphan

CI refused dcc51123, which had passed on another machine. `ApiIT` found no orphaned volume, and failed in the same way beside other work.

It made its orphan by deleting an app and putting the volume's head back. But the deletion's note was still there, and an edge sweeps for each note about a minute after it starts. To that sweep the head was a write that had landed late, and it rightly went.
So the test passed only if it came to the orphan within that minute. It now removes the note too, before any edge runs. What it asserts is unchanged.

## An upgrade met a lapse

`UpgradeIT.aBoxKeepsTheKeysThatTheRosterSaysItHas` failed once, at a load of 250 on 32 cores. Its box, on a lease of 4 s, had no reply from the store for 2 s, lapsed, and so refused the upgrade because the bucket was away.
That is the right answer, but the test waits for another reason. It then failed again in an ordinary run of CI: the new process did not take over within 1.2 s, which was half of what was left of that lease.

The test is about keys, and had the short lease only because its class does. It now has 20 s, and asserts the same. A second reader found it as strict, and found no work for keys in the handover.
The class's other seven tests keep the 4 s, and could fail in the same way. Why this one was hit twice is not known.
