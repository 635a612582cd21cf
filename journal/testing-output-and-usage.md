# An independent test of apps' output, usage and the access log

**Method.** One or two container boxes, with a Python app that numbers its lines and reports its own CPU time. Clients recorded each request's status and bytes, and
followers each line. The machine's load was about 200 on 32 cores, so no timing counts. No script was copied into the project. Only the check of a crash's last words was seen to fail.

## What held

| trial | result |
|---|---|
| Upgrades of a box and an edge, then a drain, twice | The bill had exactly the clients' 1,654 requests, their statuses and their bytes. So had the access log, in the second run over 13 files of real logrotate. |
| The same, then the death of a box | A quick and a slow follower got no line twice or out of turn, and a gap wherever one was missing. |
| Two slow downloads of 60 MiB across upgrades, then SIGTERM to box and edge | The bill was exact, and the access log had every request. |
| Six runs that burn CPU and exit at once | They reported 4.98 s, and were billed 5.45 s, with their containers' set-up. |
| A box paused for 25 s, past its lease | The app was billed 31 s of the 33 s for which it existed. That includes the paused box's lease. |
| A 0.6.1 box upgraded under a running app | Its earlier CPU was not billed, and its later requests were. The API said why it had no lines until its guard was replaced. |
| Six flooding apps on one core with three witnesses, 48 stuck readers, and full disks for usage and the access log, for 35 s | No freeze or seal. A neighbour lost none of its 136 requests and lines. The bill and the access log were whole afterwards. |
| Every byte, escapes, broken UTF-8, and 3,000 emoji in a line | No control character reached the API or the box's log, and no emoji was split. |
| A name passes to a new app | Lines, records and series stayed apart. The status page named the deleted app's failure for about 5 s more. |
| A failing app moves, is suspended, and is mended | `/v1/status` followed it. |

## Finds

- **A gap was not marked.** A reader whose last line was a run's end heard nothing if the box then forgot whole runs, with its guard or for lack of room. The edge had guessed from the kinds of the lines.
  Now a page says whether it follows the reader's line. `LogFollowerTest.aRunWhoseEndWasLostWithItsGuardIsAGap` now has its box really forget.
- **The neighbour in `LogsIT` steps round a real fault.** That test is fair for what it checks, which is lines across an upgrade of a busy box. But [an idle box loses them](bugs/idle-guard-takes-its-lines.md), even those of the crash that made it idle. That now has a test of its own.

## Leads not followed

- The shipped unit leaves journald's rate limit alone, which is far below what a box lets its apps write. So a flood may hide the box's own warnings. `LogRateLimitBurst` would raise it, and the journal would then turn over faster. Neither was tried.
- An app that answers and then crashes, four times in a row, is not on the status page, since no request failed.
- No test freezes the fields of `OutputQuery`, `OutputPage` and `OutputLine`, though they pass between releases.
- Not tried: the page in a browser, WebSockets' and volumes' usage, and the lines of early runs as such.
