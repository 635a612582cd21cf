# An app that closes its port for five seconds is killed

**Found by** an independent test of the clients, with the script `app-that-relistens-in-5s-is-killed`. **Fixed.**

**How it showed.** An app that closed its port for a reload was killed after 2 s, three times of three, and lost its files outside the volume. The manual gives it 10 s.

**Cause.** `ListenWait` had two limits, and only a failed `ready-path` got the longer.

**Fix.** Both get 10 s.

**Cost.** An app that stays alive and never listens again is restarted 8 s later than before, and its visitors wait meanwhile. One that exits is not affected.

**Test.** `RelistenTest`.
