# Simulating real apps

## The problem

Simulated apps started in 50 ms, took no memory and could run anywhere. So the simulator could judge nothing of wakes, placement by capacity, or definitions.
Its checkers also looked at an app only when a request reached it, and apps now start with no request.

## What was built

| question | chosen | the other way |
|---|---|---|
| How do runs share cores? | Exactly, by weight, with one alarm for each box. | Time slices: an event every few milliseconds on every busy box. |
| When does a start take its memory? | As it computes, so a box can watch it grow. | All at once, which no real box could answer in time. |
| How is a definition judged? | Each stored version must be the one before it plus the keys of some command. | A unique key in each command. That would never send the same command twice. |
| What is rest? | One whole minute with no move, within ten minutes. | No move after a fixed time. Probation can rightly end minutes later. |
| Which kills for memory count? | Those among apps whose sizes the box had measured or been told. | All. A stranger can be twenty times the guess. `LostSiteTest` does allow none. |

Before admission and placement knew of costs, `bin/simulate load --seconds 300 --shift-every 120 --lose-pool-at 180` gave a busiest box of 2.18 times the mean by CPU and
1.42 by memory, 227 kills for memory, and 4,702 dark seconds.

## What was found in the product

| found by | what happened |
|---|---|
| `ComesToRest`, 15 of 1,500 seeds | Relief chased the wandering of small loads, and levelling undid its moves within a second, for ever. |
| `LostSiteTest` at 75% full | With no room anywhere, about one slot a second still spilled from box to box. |
| `Recovers`, 3 of 2,500 | A class's only box was on probation. A standby that could not run the apps claimed their slot, and kept it for the whole probation. |
| `BlameHasCause`, 1 of 1,500 | An app that had never run at two deaths was held back when a third box died 14 s after its first start. |
| A trace | A start that the kernel killed taught the box nothing, so it was launched again at once with the same guess. |
| A failure that would not replay | An app's requests were kept in a set ordered by identity hash. `-XX:hashCode=2` gave another trace, and `cmp` showed where. |

The rules for definitions were put through Spin before their code had landed, and held. Each of eight safeguards gives a counterexample when it is taken away.

## Mistakes in the simulator

- An edge may write several edits of one definition at once, and a later `set` may overtake an earlier before the owner has acted on either.
- Giving way was first excused by the memory in use. A box also counts what it has reserved for starts that wait, so it is now judged by all the apps in its slots.
- A simulated edge retried a full box's refusal, which the real one passes on. Until that was mended, `load` showed too few failures and too much waiting on full boxes.
- The first bug planted in placement made it ignore classes. It was not caught, and rightly: the warden moved the slot until it fell on a box that suited.

## Faults that chance seldom joins

A late create on a lost binding came up in 2 of 13,291 seeds. As a fault of its own, one strike failed 20 of 40 seeds on the code from before the placeholder.

A set that stalls across a whole move of its app has a fault of its own too. The bug planted for it is caught at seed 213.

## Campaigns

Each row is a first run of fresh seeds, on the code of its moment. A seed costs 0.6 to 1 s of one thread on a busy machine; before, 0.6 s.

| seeds from | run | failed | in the product | in the checkers |
|---|---|---|---|---|
| 2,000,000 | 1,500 | 21 | No rest (15), the standby (2), a false hold | A schedule after the clock stepped back (2); a lost binding under an older catalog |
| 2,001,500 | 1,500 | 5 | No rest (3). Two did not replay, and were not traced. | |
| 2,003,000 | 1,500 | 4 | Apps that were asleep at a chain of deaths waited 30 s for a trial (2). | The check's own requests swamped an app (2). |
| 2,004,500 | 2,000 | 4 | A first hold ended before the binding said so. | A stateless app that was marked as lost (2); an app that did not fit |
| 2,006,500 | 1,800 | 1 | | A beat that a late delete hit now counts as lost. It does miss the 15 s, as the promises say. |
| 2,008,300 | 2,500 | 4 | A false hold of 45 s, for an app that was on trial and never started | Versions in one write; a trial that restarted; a box that rode on |
| 2,010,800 | 1,300 | 1 | An app was dealt into a slot just as that got another app's class. It was restarted with the slot, and then moved out. | |
| 3,000,001, at 94674790 | 9,894 | 5 | A box that woke from a pause began a queued start before it noticed its lapse (3000014, fixed). Open: a large app that a lone, full box keeps out for smaller ones (3006395), once by an estimate that a kill had raised (3005885); and a slot that an ineligible box does not release to its only eligible one, which had kept dying (3002497). | Probably a rollback to a version that shared its write with the next (3005632) |

Scripted incidents found one more. An app that committed in the first seconds of an outage was put to sleep when idle, and could not start again until the bucket was back.
Five cases of `RideOutTest` had passed only because their app happened not to commit then.

The four seeds that were left open:

| seed | cause | fix |
|---|---|---|
| 3002497 | A box had picked an open slot under one heir. Its timer fired under the next, while its own claim was on its way, so it took itself for that heir's stand-in and kept the slot. | A pick holds only for the heir under which it was made. |
| 3005885 | A start that is killed asks for a quarter more next time. That margin alone kept the app out for good. | Where only the margin is lacking, it is tried without. Each such try works, or raises the least that it asks for. |
| 3006395 | The checker. It read `always-on` from a run's version, though the key holds at once, and so expected an always-on app to give way. | It reads what is stored. |
| 3005632 | The checker. It did not count a version that shared its write with the next as one to roll back to. | It does. |
