# `status` and the status page said what was not so

**Found by** an independent trial of Lamplighter as a hosting platform. Each was seen once.

| how it showed | cause | fix | test |
|---|---|---|---|
| Ten minutes after the last box had stopped, `status` counted open volumes and their saves. | It added up every beat. | Only a running box has volumes open. Full volumes and lost writes still count. | `FullVolumeTest` |
| "Recent moves" named a hostname that was younger than the move. | It named the slot's present hostnames. | It names one that the slot had then. | `OverviewTest` |
| With no box running, `apps deploy` printed nothing for a minute. | It waits 90 s for a box before it says why. | A change shows what it waits for. | `WaitingChangeIT` |
| The page said that no hostname was dark, while an app was failing. | Its table has only hostnames with no box. | Its note points to the failing apps. | None |
| After `restore`, the epoch overflowed its tile. | The number is then a time. | It wraps. | None |
