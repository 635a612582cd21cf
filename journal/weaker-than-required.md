# Where 0.4.0's documents promised less than the requirements

An independent reading of 0.4.0's documents found 37 such places, and twelve where they contradicted each other. The aim was to make the product keep the stronger statement. This is what became of each, by reading.

## Closed

| 0.4.0 said | what closed it |
|---|---|
| Where `If-Match` creates missing keys, a deleted beat lets a box serve on, and a late commit can write a lost binding again (two places) | Such a store is refused unless asked for: [F22](bugs/F22-minio-skips-a-condition.md) |
| Without root or a cgroup a freeze can come late, and a process can outlive its guard | That mode must be asked for: [K12](bugs/K12-late-freeze-without-privileges.md) |
| A commit from a machine that slept through a restore can be inherited | [K4](bugs/K4-late-commit-lands-after-recover.md) |
| With a driver, a stranger on an app's port gets its requests | [K3](bugs/K3-stranger-takes-an-apps-port.md) |
| An edge routes by its old catalog without end if no edge can read the bucket | [K11](bugs/K11-cut-off-edges-serve-a-removed-name.md) |
| One seed at the reference size missed the 60 s | [K19](bugs/K19-rejoined-heir-is-late.md) |

## Narrowed, with the rest in its own file

| 0.4.0 said | see |
|---|---|
| A beat that goes back can get a serving box sealed | [K1](bugs/K1-forgotten-beat-seals-a-serving-box.md) |
| With `ride-out=on`, `recover` cannot ask if the settings are lost, and the operator's word is trusted | [K9](bugs/K9-recover-does-not-fence-a-rider.md) |
| Generations can fall after a step of the store's clock, or an `init` | [K5](bugs/K5-generations-fall-after-a-clock-step.md), [K7](bugs/K7-init-restarts-generations.md) |
| A restore goes unnoticed, and an owner serves on a deleted binding | [K8](bugs/K8-unnoticed-restore.md), [K15](bugs/K15-owner-discards-the-only-copy.md) |
| The deadlines after an outage are missed in four ways | [K22](bugs/K22-clock-steps-back-before-the-last-beat.md), [K23](bugs/K23-mass-death-in-an-outage.md), [K24](bugs/K24-deleted-beat-after-an-outage.md) |
| The 45 s can be missed in a brown-out at 3,000 boxes | [K20](bugs/K20-third-of-3000-boxes.md) |
| The 60 s needs `budget` to be true, and leaves out heirs that fail as they claim | [F65](bugs/F65-low-budget-before-the-import.md), [F169](bugs/F169-site-that-cannot-write-bindings.md) |
| Boxes that are out of CPU are sealed | [K27](bugs/K27-boxes-short-of-cpu.md). Their beats do not succeed, so the promise is kept. |
| The simulator demands the 60 s only of a fleet with one sound box | [K38](bugs/K38-checks-weaker-than-the-promises.md) |
| A beating box is ended by `evict`, `recover`, the loss of its guard or of its beat; a seal may land 0.5% early | The early seal is gone. In the others the box's next beat is refused, so its beats do not keep succeeding. |

## No system can do better

| 0.4.0 said | why |
|---|---|
| A thawed machine's apps run for an instant; a hidden pause lets it answer (two places) | [K6](bugs/K6-thawed-machine-runs-for-an-instant.md) |
| Elapsed-time clocks must run within 0.5% | A box that hears nothing has only its own clock to stop by. With no bound on that clock, no wait by its heir is long enough. |
| A warden's own clock must also prove the lease | It only ever delays a seal. The store's stamps alone would seal a serving box whenever that clock stepped forward. |
| Only 4 KiB is fenced | A store can refuse only the writes that it gets. Others have the generation to fence by. |
| The store must be atomic and consistent | The requirements ask the same of it. |
| Only boxes that reach the bucket must know; after an outage the deadlines count from its return (two places) | The bucket is the only path between boxes. |
| An outage of over 5 s pauses serving | A box cannot tell an outage from its own cut, in which the others take over. |
| A box that is lost with all its witnesses stays dark | [K25](bugs/K25-box-lost-with-its-witnesses.md) |
| Until its lease is over, a dead box is named and requests to it fail | Nobody can tell it from a slow one. It is still the owner, and so not the wrong box. [K26](bugs/K26-orphans-requests-wait.md) |
| An edge may forward to a former holder | News takes time. The box refuses, and no app sees the request. `retry-reads` is off by default. |

## Choices that stand

Nothing was tried for these. None breaks one of the four promises under the default settings.

| 0.4.0 said | why it stays |
|---|---|
| Witnesses trust edges, and seal a box whose last beat still runs (two places) | They are off by default, and that is what they are for: [witnessed leases](witnessed-leases.md). |
| The edge is required, and must reach every box | The requirements have a routing edge. Only one that checks the route lets a box refuse a stale request. |
| Some loss between edge and box, and an app that hangs on some paths, go unnoticed | The hostname has one live owner throughout. |
| The library has no guard | A guard could only freeze the user's whole program, and with it the box that must beat to resume. Replies and commits are fenced. |
| Apps share slots | A failover of 40,000 objects does not fit the throttle: [the baseline](baseline.md). |
| Placement is rendezvous order, capped and recorded | [Roster and placement](roster-and-placement.md) |
| The audit runs a dozen boxes | Drills run 600. |

## The contradictions

The product changed for four: the early seal, the commit after a restore ([K4](bugs/K4-late-commit-lands-after-recover.md)), one app reading another's token ([K16](bugs/K16-apps-of-an-ordinary-user-read-each-other.md)),
and the terminators ([F152](bugs/F152-terminators-repeat-requests.md), [F158](bugs/F158-nginx-passes-forwarded-headers.md)). An overloaded edge now spares bystanders, but for their new connections ([K30](bugs/K30-overloaded-edge-sheds-nothing.md)).

The other seven were settled in wording alone, by making every page say the weaker, true thing: the exceptions to one copy, the 15 s after an outage, requests that outlast `--drain-timeout`, a stopping box in a ride-out,
the 14 s of witnesses, reads that wait in an outage of 5 s, and what `cluster set` refuses.
