# A cloud's notice, and Azure's timeouts

**Problem.** A spot machine that is reclaimed died silently, and its hostnames were dark for a lease, though the cloud had said so 30 s to 2 minutes before.
No real cloud was asked: the formats are from the vendors' documents and from programs that use them, and the tests use a stand-in on loopback.

| cloud | what is asked, each second | notice |
|---|---|---|
| AWS | A token, then `spot/instance-action` | Any action. A 404 means none. |
| Azure | `scheduledevents`, and the machine's name if one is near, since a scale set's machines see each other's | `Preempt`; `Terminate`, `Reboot` or `Redeploy` within four minutes, by the reply's `Date` |
| Google | `instance/preempted` | `TRUE` |

| option | judgement |
|---|---|
| Find out which cloud it is | No. On another network that address is anybody's, and whoever answers could stop the box. So `--cloud` names it, and without that nothing is sent. |
| A unit of its own that stops the box | It serves only systemd, and would be a script that parses JSON. |
| Call the box unwell | At most a fifth of a fleet is emptied for that, and a pool of spot machines goes together. |
| **As SIGTERM, and do not join while the notice stands** | Built. The unit restarts a box that exits, and it would be given apps again in the last minute. The wait also brings it back if the event is called off. |

- Azure announces some redeployments a week ahead, hence the four minutes. A freeze takes seconds, and is ignored. The box acknowledges no event, since that would start it for every machine that it names.
- A service that fails, or gives a stranger's page, stops no box and keeps none out. It is logged once.
- A drain waits for its takers' images for up to `--prepare-lead`. If the machine goes first, what is left fails over as usual, to heirs that have begun to fetch.
- Not covered: AWS's scheduled maintenance and Google's host maintenance, which shut a machine down in order or move it live; AWS's hibernation, which gives no time; the library.

## `OperationTimedOut`

Azure answers a partition that is over its limit with 503 `ServerBusy` or 500 `OperationTimedOut`. The second counted as an outage, so nodes neither slowed their claims nor lengthened their leases.
It is now a throttle. Such a write may have landed. No caller reads any failure as a refusal (rule 2), and the campaigns now hold that with throttled writes that land (`THROTTLED_AFTER`).
