# An independent test of exec, archives and suspension

Scripts used them as a hosting platform would, on one or two container boxes with volumes. The machine's load was 90 to 200, so no time here counts.
No script was copied into the project. Each find has a test that failed before its fix.

## Finds

**A command took a death for the end of its input.** After an upgrade, the former process still holds its commands. When that process was killed,
all four of `cat >draft && mv draft final` made half a file final, and ran on with no caller. Only the runtime was on a tether, and its death closed the command's pipe.

| option | verdict |
|---|---|
| A tether for the command's own group | It races with the closing of the pipe, and misses daemons. |
| The guard starts commands | It needs a new message, and a box keeps its old guard for long. |
| A shell holds the pipe open too, and kills the command's cgroup when the agent's end closes | Chosen, and the only one built. It costs a process for each command. The runtime has no tether now. |

**A stopped edge cut commands off at once,** with the code that asks a client to reconnect. They now get its drain timeout, as other requests do.

**An export could not be tied to an app.** It refused `If-Match`, so one that waited in a queue could fetch the files of the name's next customer. It now takes a tag.

**An import whose app was deleted during the upload** answered 503, called the volume damaged, and advised an import. A repeat without a tag would have replaced
the volume of the name's next app. It now answers 404.

## What held

- Six callers appended lines through a power cut, a pause, a cut from the bucket, an outage, a drain, a suspension amid a failover, a deploy, an edge's upgrade and an agent's crash.
  All 1,210 lines that they were shown were kept, and none was written twice. The checker failed on a record with a loss, and on one with a repeat.
- With the fixes, boxes that dial out kept all 578 lines through five of those faults.
- An always-on app that was suspended ran none of 691 calls in the first of those runs. A suspended volume could be exported and replaced.
- Half an input never became final in a restart, deploy, suspension or drain, or when the current agent or the guard was killed.
- Ten imports that were cut short changed nothing. One into a busy app replaced all, and its `undo` snapshot had the last confirmed write.
- A command, an import and an export all outlasted an edge's upgrade.
- The bounds of 8 and 32 held twice over, stalled readers held up no suspension, and 17 calls with a wrong token were refused.
- In a non-root image a command had the app's user and no capabilities. Words such as `--user 0` did not reach the runtime as flags.

## Left as it is

- A stopped edge does not wait for calls on its admin port, so it cuts exports and imports short. Both callers see that. It was [fixed later](bugs/X22-stopped-edge-cuts-an-import.md).
- A call lasts until its output is closed, so `sleep 8 &` holds it for 8 s.
- A program that does not exist gives the runtime's 255, which is also the status of a call that is cut off.
- A caller that read nothing for 70 s was cut off, with no status.
- `apps exec` is a request, so three deaths of boxes in a row held its app back, as they would for a visitor.

Not tried: witnesses, and a command aimed at an early run, beyond the calls that waited through failovers.

## Two changed checks

- `ApiIT` removes the deletion's note before any edge starts. That is as strict as before: no assertion changed, and the state is what a restore leaves.
- `ApiIT` counts `execInApp` as having succeeded. That is as strict for every other operation, and it fails if that one leaves the document. `ExecIT` makes the call,
  but nothing compares its refusals with the document's schema.
