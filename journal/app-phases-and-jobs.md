# An app's phases, and scheduled jobs

## The problem

`App` had 828 lines, six booleans and no phase. Whether it was reading, queued or running had to be worked out from a flag, the start queue and
a nullable run. One flag, `summoned`, stood for every reason to run with no visitor, so each failure had to guess from the definition whether to keep it.
G65, G84, G586, G587 and G632 each lost or repeated a start.

A scheduled job was only a start that had not become ready. An independent test of daily use saw what follows from that. A job of 40 s was killed at 30 s
and begun again, 4 and 5 times in 130 s. One that exited with status 1 ran 13 times in 180 s, and would have gone on for ever.

## The state machine

An app has one `Phase`, which holds that phase's data, and one step checks every transition against a table. The app is in the start queue exactly while it is
`Queued`, since that step puts it in and takes it out. Its reasons to run are a set of `Want`s, and each names the event that ends it. Requests that wait are
not copied into that set: `Visitors` has them.

The first commit changed nothing else. Seeds 1 to 600 had the same fingerprint before and after it (`1772d1534e832312`), which covers every write and event with its time.
A review had expected to save 150 lines. It added about 290, most of them the table, the imports and the comments of five new files. How a run is judged (`Outcomes`) and the hand-over (`AppUpgrade`) moved out later.

What is to come has its place. A volume is opened in `Reading`, and its last save is awaited in `Saving`, which `Stopping` would then lead to. An early run is one more phase
with a run, between `Queued` and `Starting`. `App.serve` gives requests only to `Serving`, and each switch over the phases stops compiling when one is added.

## Jobs

**Which run is a job?** Nothing in a definition says whether a scheduled app will listen. These were weighed, and only the last was built:

| rule | why not |
|---|---|
| A commit, or asking to stay awake, puts off the start's limit. | An ordinary program does neither. |
| The start timeout holds once a visitor waits. | Any crawler could kill a job half way, and have it repeated. |
| Every run of a scheduled app gets `job-timeout`. | A server that hangs in its start is down for an hour, and so is a broken deploy. |
| A run for a time of the schedule gets it, unless that version has listened at an earlier time. A deploy's or a visitor's run gets it if the app is known to be a job. | A server that hangs at its version's very first time is still down for that long. |

That cost was larger than it looked. An independent test set a version that hangs on a server that is scheduled every minute. It never listened, so each of its times was its first, and the site
stayed down with no fallback. The result now says whether the app was a server, and such an app's tries have only the start timeout. So a server that becomes a long job needs `job-timeout`.
An app that has only served visitors counts too, if it had its schedule then. That an earlier version has served proves nothing, since an app with no definition is taken to have.
So one that has not listened since it got its schedule is taken for a job, and a good version that is set meanwhile waits for the try to end, or for a restart.

After the start timeout a try goes on as `Working`. It would otherwise keep a start's low share of the CPU, its reserved memory and its place under `--max-starts` for an hour.

**Where is the result?** In the app's entry in the slot's pages, so it moves, and is deleted, with the app. A map in the binding would make every commit pay
for the neighbours' jobs (rule 17). An object of its own would need its own deletion, backup and move. A try costs two writes of the binding, each with a page.
A server costs that once for each version. Backups leave the result out, or a restore would take up last week's job.

The start of a try is stored too. Without that, a box that died ten minutes into a job lost it, since an heir makes up for only the last minute. No try waits for that write,
because a schedule is kept through an outage of the bucket. So `job-tries=1` is not "at most once": a box that dies with the write unsent costs an extra run.

**Two things that would have run a job again.** An heir wakes the apps that a dead box had awake, and a job was among them. That want is now dropped for a scheduled app that is
not known to listen. And two failed starts sent an app to another box, which would have cut the third try short. A job's own failure now counts against no box. A run that
the box could not start still does, and is no try (G67).

**The upgrade.** An agent hands over each app's phase, wants and job, and each schedule's next time, which ends [G632](bugs/G632-upgrade-repeats-a-finished-job.md).
A real box of 0.6.1 was upgraded 3 s into a job of 22 s. The job ran once, to its end, and an always-on neighbour did not restart.

## What was seen

| case | 0.6.1 | now |
|---|---|---|
| A job of 40 s, watched for 130 s | Begun 4 or 5 times, and never finished | Begun once, and finished |
| A job that exits with status 1, watched for 180 s | 13 runs | 3 runs, at 0, 11 and 32 s |

Seeds 7,200,001 to 7,201,200 had 726 jobs, and kept every promise. `JobsHold` finds an heir that ignores the stored result within seven seeds.

A server's one extra write changed the course of seed 334, where `DefinitionsHold` then failed. The checker had missed a run that began between a deploy's order and
the box's hearing of it. That allowance went with the take-backs.
