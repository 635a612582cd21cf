# Stopping as Docker does, and then some

**Problem.** [The earlier rule](stopping.md) was fitted to 92 start scripts. It gave a wrapper a third of the timeout, and then signalled beneath it. So it lost commits that Docker keeps:
[G410](bugs/G410-kept-handler-gets-a-second-sigterm.md) and [G523](bugs/G523-slow-wrapper-gives-a-second-sigterm.md). It also ignored an image's `STOPSIGNAL`: an app that saves at SIGQUIT lost 5 last commits of 5.
Users test with Docker, so whatever saves there has to save here.

| rule | saved, of the 92 | keeps what Docker keeps |
|---|---|---|
| The earlier one | 92 | no |
| Signal only the first process | 21 | yes |
| Signal all at once | 38 | no |
| Signal the topmost processes with a handler, and the rest at the timeout | 74 | yes |
| **That until the timeout, with readers last; and the earlier rule after it** | 92 | yes |

The middle three were prototypes. The plan was the fourth for containers, which would have left the earlier rule and its bugs to plain processes. But Docker constrains only
what happens beneath a handler, and before the timeout. Everywhere else the earlier rule's order does no harm. So there is one rule for both, and no script stops saving.
The price is that `Termination` is no shorter.

## What each part gains

| part | saves |
|---|---|
| Nothing is sent beneath a handler until the timeout | Five of the six scripts of `SLOW_WRAPPERS`, which the earlier rule lost |
| A script that exits before its apps keeps that time | `trap 'kill $p' TERM; app & wait`, which Docker kills |
| A parent that reads its child at any descriptor waits for it, or has its pipe held | Launchers with `Popen(stdout=PIPE)`, `x=$(app)` and FIFOs ([G627](bugs/G627-launcher-that-reads-its-app-dies-first.md)) |
| A process that does not take the `STOPSIGNAL` gets SIGTERM | An app that followed 0.6.1's manual, on a base image that names SIGQUIT for its nginx |

Images on a box's disk needed no migration: umoci had always copied the signal into the bundle's annotations.

**A wrong guess:** that any script with a trap should keep its time after its exit. One that had waited for its app then left a sidecar running for the rest of the timeout, at every stop.
Now it keeps that time only if no process beneath it that handles the signal has exited.

## Costs

Eight of the 92 now save only after the timeout, where they took no time. In each, a script's trap needs a signal that the script does not send, or the script exits and leaves a process with a handler.
Those beneath a parent that passes nothing on wait a whole timeout, and not a third. Docker kills all of these.

The earlier rule had no simple bound. A stop now takes four timeouts at most, which is what the longest script needs, and every wait around a stop can count on that.

## `dumb-init npm start`

dumb-init signals its whole process group, and does so again when its child exits. npm exits as soon as its shell has, so the app gets two signals, and neither is the guard's.
Docker kills the app at the moment of the second. To stop dumb-init between its two signals would be a race. So the guard [signals in its place](bugs/G410-kept-handler-gets-a-second-sigterm.md#dumb-init-npm-start), unless it has flags that change what it sends.

## A timeout for each app

`stop-timeout` is at most 2 minutes, so that the unit's limit can be a constant. A slot leaves a box only once all its apps have stopped, so one slow app would have kept its neighbours dark for that long.
It is therefore stopped first, while they serve. One that wakes only after that still holds them up.

The box's drain and an operator's order both wait for the longest stop beyond their usual limits. Disowning needed nothing, since its patience begins once the apps are gone.
Two waits were missed at first: `up` killed its boxes after 10 s, and `status` called an app failing after 30 s of its stop.
An edge's hold was left alone: the proxies in front of it have limits of their own.

## Counting kills

No rule saves every script, so `apps show` counts the stops that ended in a kill. A beat could have carried that with no write, but the kills that matter most come in a move, after which another box's beat is read.
So the count is stored with the app's versions, and goes out with the release. It stops at 100, or an app that never exits when asked would cost a write at each sleep for good.

## The default timeout

An independent test pointed out that the rule held only with `--stop-timeout=10s`: Docker gives 10 s, and the box gave 3 s. Containers now get 10 s. The cost falls on an app that is asked only at the
timeout, or never exits: its visitors wait 10 s in a deploy or a move, and may get 503. Asking the next process after 3 s and killing only after 10 s would have spared some of those, but breaks a wrapper that is slow to pass the signal on.
