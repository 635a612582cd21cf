# Apps that bring their box down

## The problem

A failover carries its cause along. In the outside case, a box loses power 4 s after it first answers for one app of 40, and that app took all four boxes in 38 s.
The aim was to hold such an app back before it costs a third box, without slowing a single death's failover, and without accusing anybody after a lost site.

## What can be known

After one death, every app that was awake on the box is a suspect. They all start at once on their heirs, since that failover must not be slowed.
The second death then leaves those that shared the second box: a third of them with four boxes, and one slot's worth with 600.

If two of those started at the same moments on both boxes, then swapping their names changes nothing that anybody has seen. A rule can hold both back, and
darken an innocent customer, or run one of them, and lose a third box half of the time. There is no other choice.

Even a lone suspect proves little. Somebody who tests failover by killing an app's box twice has made the very history that a harmful app makes, and people do.
An innocent app that stays dark is worse than one more lost box. **So the aim is missed: a harmful app costs three boxes,** and the work went into making the third name it.

## The design

| step | where |
|---|---|
| A claim from a dead owner adds that death to a chain in the binding, in its own write. | `Suspicion`, `DeathChain` |
| A chain counts only if its deaths are of one kind, on different boxes, and chance cannot explain them. | `DeathChain` |
| The slot's apps then start one at a time on each box, for a little longer than they last ran. The binding names each before it starts. | `Trials`, `Inquest` |
| If the box dies, the next claim holds the named app back, if it had become ready and ran at the death before too. | `Suspicion` |
| That is for good if it had run as long at both, and for 2 s or more. Otherwise it is tried again after 45 s, and a fourth death decides. | `Suspicion` |

Suspects are held apart in time, not in slots. A transfer would take longer than the harm, and three suspects cannot have a box each in a fleet of two.
Naming the app before it starts makes the evidence independent of beats, so it works for an app that kills at once.
No suspect waits beyond 30 s after the claim, at first. If the turns do not fit, several share one, and a death only narrows them down, at the cost of a fourth box.
An app that the dead box's beat did not list never waits: at first it did, and every sleeping app of a large slot queued for five minutes.

**Chance.** Say that `n` other boxes of `N` died from a minute before the chain until five minutes after it, and that a death gives `h` heirs a slot. About
`n × h × (n/N)^(k−1)` chains of `k` deaths are then to be expected, and a chain counts only if that is under 0.001. It is worked out afresh at each change of the roster.
So a box that dies while the app is held back takes the blame back, and so does the rest of a site whose first boxes were sealed early.

## What failed

| design | what happened |
|---|---|
| Any two deaths in a row count. "Try the apps of a slot whose owners keep dying, and hold the harmful one back" | The small scenario has a power cut, a pause and a killed agent within 25 s. An innocent app was held back for good in 12 seeds of 12. The trials see to it that every box has one app on trial, so any third death convicts. |
| A verdict after two deaths, for an app that alone had run as long before each. Removed in "Never hold an app back for two deaths, nor for good by coincidence". | It cost two boxes wherever the harmful app started in a busy fleet, also from a shared slot. But in 2 seeds of 12 of the small scenario it named an innocent app, since in a new fleet every app is young. And it held back any app whose owner was killed twice. |
| An app on trial at the third death is guilty | The simulator's campaign found one that had first started two minutes after the second death. |
| After a death that came straight after a claim, whatever is asked for at once is taken to have run | It held back an app that had never run on a dead box, at seed 33. Dropping the guess let an app that kills at once take all six boxes, since it then started unnamed. So the guess earns an app a turn, and convicts nobody. |
| An app that no dead beat lists starts unnamed if the turn is taken | An independent test's harmful app slept between its kills, took six boxes, and had its busy neighbour held back. It now shares the turn. |
| A death at any moment of a turn convicts | At seed 5006735 the box died before the app had started. No heir can tell that from an app that kills at once. So a death before the binding says that the app is ready only narrows the suspects to it, and a second convicts. That costs one write for each turn, and no test lost another box. |
| Each suspect may wait 30 s from when it is wanted | At seed 5017741, apps that were first wanted minutes after the claim waited that long. Counted from the claim, the seed passes at 69911d86. |
| The wait for a turn is part of reading the app's state | It looked like a slow bucket, so visitors got a 503 that said so. Only the read itself is timed now, and they wait as for any start. |
| A planned move leaves the chain as it is | A test moved an app to a new box, killed that, and did so again. The app was held back, though it ran for longer on a living box in between. An owner on which every suspect has run for longer than before the last death now ends the chain with its release. |
| Every planned move ends the chain | Not built. Rebalancing could then pass a harmful app on for ever. |
| A hold that always expires | Not built. A harmful app would take a box at each expiry. Only a hold on weak evidence does, once. |
| Holding back the only app that was awake at both deaths | Not built. With 30 boxes and 900 awake apps, any two deaths share exactly one app about a third of the time. |

## Figures

`HarmfulAppTest` has the simulated ones.

| | boxes lost |
|---|---|
| The outside case, on real processes, in which all 40 apps start together | 3 of 4, and the other 39 apps are served |
| It starts in a busy fleet; or with three others of its slot; or kills only the agent, which restarts; or kills after 20 s | 3 |
| It kills at once, as a tester would; or after 90 s, in a shared slot | 4 |
| A fleet of one box, which restarts | 4 or 5 restarts |
| An innocent app's box is killed twice; three times, each as soon as it serves | It is served within 15 s; within 60 s |
| A site lost in two waves; four outages of 25 s; 300 deaths in 300 s in 600 boxes | nobody is held back |

A single death costs no wait and no request. The second of two lone deaths does delay the apps that both boxes had, if an heir has several:
in the small scenario, the p99 of dark time over all three faults is about 13 s, where each failover takes under 8 s.

## Apps that only travelled along

`bin/container-fleet small` kills three of five boxes at random, 40 s apart, and held an innocent app back in 4 of 6 runs. The first suspect was the commit that moved a turn to the launch.
It need not be: the reckoning of chance counts only *other* deaths, so with none, any chain is beyond it. Yet in so small a fleet some app is on all three boxes about half of the time.
The second death also cost such apps their early starts, and a wait for their turns.

| evidence | does it tell them apart? |
|---|---|
| How likely it is that some slot meets all the deaths | No. It is as likely in the outside case, with four boxes and 40 apps. |
| The ages at the last two deaths | No. Deaths at a steady pace make them alike. |
| **The ages at the first two** | Yes. A harmful version dies at the same age each time, and an app that a request sets off dies promptly on its heir. A traveller was old at the first death, and of any age at the second. |

So an heir's beat says how old each run was at its last box's death (`Routed.endedAt`). If the two ages differ by over a lease and a tenth, and the second is over 10 s, the app is no suspect yet.
The chain stays in the binding, and a third death makes it one.

| `FellowTravellersTest`, simulated | before | after |
|---|---|---|
| An innocent app's box dies twice, 30 s apart | No early start | It starts early |
| Three times | Held back | Served |
| A new version kills its box after 20 s: boxes lost | 3 | 3 |
| An app that has run for long is set off, and then kills after 4 s | 3 | 3 |
| The same, after 20 s | 3 | **4** |
| `HarmfulAppTest`: it kills after 90 s, in a shared slot | 4 | 3, since its neighbours no longer share its turn |

The fifth row is the price, and has the very history of the drill. Four such deaths in a row still hold an innocent app back.
The drill's four seeds that had failed (333308230, 844507620, 336828943 and 294865731) were run once each: no app was held back or waited for a turn, and every orphan came back.

[Three more rules](bugs/innocent-app-waits-or-is-held-back.md) spare the apps of a new fleet, moved apps, and suspects of a slow harm.

### Two ways in which a traveller escaped

An independent review found that this rule let a harmful app take every box. A chain that ends wrongly is not merely begun again: its deaths then count as other boxes', and explain the next ones as chance.

- A neighbour that had missed the first death was the slot's only suspect, and was blamed for the third. Travellers now share the turn of such suspects, so that death only narrows them down.
- A planned move ended the chain at once, since no suspect was left to outlive. A traveller must now have run for longer than on its last box, as a suspect must.

Boxes lost, of eight, in the simulator with five seeds each. The app is set off after 90 s, and has two neighbours in its slot.

| its neighbours | it then kills after | no travellers | travellers | and the shared turn |
|---|---|---|---|---|
| wake after the first death | 20 s | 4 | **8** | 4 |
| the same | 40 s | 5 | **8** | 5 |
| are visited now and then | 20 s | 3 or 4 | 4 to **8** | 4 or 5 |
| are always busy | 20 s | 4 | 5 | 5 |
| the same | 40 s | 5 | 6 | 6 |
| the same | 5 to 90 s, at random | 5 to **8** | 6 to **8** | 6 to **8** |

The last row is [open](bugs/N16-slow-harmful-app-is-never-held-back.md), and older than the rule. With one planned move after the second death, a lone app cost eight boxes, and now four at most.
Letting no turn count beside any traveller was not built: by reading, a harmful new version in a shared slot would cost a fourth box.

## Left open

- An innocent app is held back for good if its box is killed three times in the same way, twice at the same few seconds after its start; or four times, each during its trial.
- An app is held back without having run if two boxes in a row die between storing its turn and starting it.
- Two harmful apps at once in a small fleet explain each other's deaths, and neither is held back. So does one in a fleet that is losing many boxes anyway, until its chain is long.
- An app that takes over five minutes to do its harm makes no chain. Only [a count of deaths](bugs/N16-slow-harmful-app-is-never-held-back.md) holds it back, and only while no box joins and no other app of its slot runs beside it.
- Seeds 7004262 and 7011426 at fc99ff36 hold back an app that ran on one dead owner, and on none, even with the rules above. They are not traced; the guess that stands in for a lost beat may be the cause.
