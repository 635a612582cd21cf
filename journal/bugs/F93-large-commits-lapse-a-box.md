# F93: commits to many large slots made the lease lapse

**Found by.** An independent stress test, within the documented limits.

**How it showed.** One app in each of 40 slots of 13 MiB committed in turn. The box's lease lapsed, since "the agent did not run in time to beat", and 120 of 146 commits failed.

**Cause.** The budget counted requests and not bytes. All 40 bindings were encoded in one task of the thread that beats, and then uploaded together.

**Fix.** A lane begins no job while 16 MiB of its bodies are under way. So a beat waits behind two full bindings a lane at most, on the thread and on the uplink.
A write stops counting after 5 s, so one that is stuck holds up no other slot for longer. Encoding on another thread would have left the uplink and the memory unbounded.

| one run each, on a busy machine | least lease | commits | slowest read | memory |
|---|---|---|---|---|
| Before | 0 s | 26 saved, 120 failed | 8.5 s | 1,635 MB |
| After | 4.9 s | 184 saved | 0.7 s | 1,311 MB |

**Test.** `largeWritesTakeTurnsAndOneThatIsStuckHoldsUpNoOther` in `BudgetTest`.

**Cost.** A small slot's commit can wait for one turn of each large slot on its box. Bodies under 32 KiB are not counted.

**What is left.** A claim does not know the size of what it reads, so many large slots are still read together. That caused no lapse in either run.
