# F143: a freeze lost its priority to another agent's wake

**Found by** an independent test of apps and drivers.

**How it showed.** A box that was not root but had `CAP_SYS_NICE` ran 100 busy apps on two cores under the example driver, and lost the bucket while another agent on the machine was waking an app.
Its freeze took 14 s where 8 are allowed. In three runs of five, up to 49 apps ran on two boxes, for up to 4.5 s.

**Cause.** Without `CAP_SYS_ADMIN`, Linux sets a session's nice value only if nobody has set any in the last 100 ms. The guard asked once, and ignored the answer.
So did the guard of commands, the agent and the dead man's switch as they started. A refused way back left a driver's starts above the agent for good.

**Fix.** `SessionNice` tries every 4 ms until the value holds, for the guard and the switch. The agent tries for 2 s, and otherwise lowers its apps instead.
A driver's guard that lacks the capability asks in advance, when a third is left of the time from the last renewal to the freeze: 2 s with the default lease.

That was not enough. With root setting a session's value every 10 ms, the guard never got a turn, and 32 of 100 apps ran twice. So while its raise is pending, the guard checks each second that a round of apps has been frozen.
If not, it sets off the dead man's switch, whose session was raised when the first app started. The last app then stopped after 2.8 and 3.1 s.
At first a `freeze` that failed at once counted as late too, so one broken app could cost the whole box, as an independent reading found. `DriverIT.aFreezeThatFailsPromptlyIsNotLeftToTheSwitch` holds that.

| other option | why not |
|---|---|
| Keep the session raised | Starts share it, as do the apps of some drivers, and would outrank the agent. |
| A real-time policy for freezes | It would keep the agent from hearing the guard's answers. Not tried. |
| Demand `CAP_SYS_ADMIN` | It is nearly root. |

Elsewhere: the example driver lowered only an app's first session. Its `list` lowers the others.

**Test.** `DriverIT.aFreezeThatIsLateForWantOfPriorityIsLeftToTheSwitch`, `DriverIT.sessionsThatAnAppBeginsAreLoweredByTheExampleDriver`, `DriverIT.sessionsGetTheirRanksThoughTheKernelRefusesAtFirst`, `GuardedAppsTest.runnerHearsThatAFreezeIsNearOnlyWhileTheRenewalIsLate`.
The case passed twice in two runs: the last app stopped after 2.4 and 2.8 s, and the first successor ran after 8.7 s.

**Cost.** On such a box, starts that are under way outrank the agent while a renewal is that late. Not measured. A box whose switch is set off loses its apps and exits, though the outage might have ended.

**Without the fix,** as an independent review ran it. `DriverIT.sessionsGetTheirRanksThoughTheKernelRefusesAtFirst` fails at the right assertion for each of the three retries: the switch's raise, the guard's raise and its return to 0.
