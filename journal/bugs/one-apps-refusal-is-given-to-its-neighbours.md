# One app's refusal was given to other customers' calls

**Found by** an independent test of the operator's tools (`one-apps-refusal-is-given-to-its-neighbours`).

**How it showed.** A customer took a snapshot of an app and deleted it at once. Other customers' calls on that edge got 404 with that app's name, and took effect all the same.

**Cause.** An edge places orders in shared rounds, and asks each caller whether its order is still due. A check that threw failed the round, and with it the session that all rounds share.

**Fix.** A check's failure, or a draft's, ends only its own order, and a round waits for a check no longer than its caller does. By reading, the check of a volume's order could also hang: it ran in its caller's session, which may have ended, and it settled moves, which need the next round. It now does neither.

**Tests.** `SharedOrdersTest`.
