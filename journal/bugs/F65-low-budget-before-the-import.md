# F65: a low `budget` that is set before the import misses the 60 s

**Found by** an independent test of recovery, which followed the runbook's order.

**How it showed.** With `budget=100` and then 3,500 hostnames, no command objected, and rebinding took 86 s.

**Cause.** `cluster set` weighed the budget against the slots in use, which were none, and nothing weighed it again.

| option | verdict |
|---|---|
| Weigh it against the limit, and refuse | A small fleet on a slow store could never state its true budget, since nobody can lower `slots`. |
| Refuse the import | The hostnames fit; they only need to share slots. |
| **Lower the limit to what the budget can rebind** | Keeps the promise with no refusal. Kept. |

**Fix.** Setting a budget lowers the limit as far as needed, never below the slots in use, and says so.

**Test.** `CommandsIT.aLowBudgetKeepsLaterAppsWithinTheSlotsThatItCanRebind`.

**Cost.** Under a low budget apps share slots sooner. The sum is made for the boxes that run at the time, so a fleet that then grows far needs the command again.
