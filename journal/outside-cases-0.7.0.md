# The outside cases on 0.7.0

Of the 298 scripts, 285 ran, each in a network namespace of its own, about six at a time, under a load of 30 to 250 on 32 cores.
**275 pass as they are, though nine of those failed their first run. Nine more pass in a changed form, and one fails.**

They ran at dcc51123, before dial-out, logs, usage, suspension and `exec`. The nine that want idle cores ran later, at b1a96abb or a292c0b8, on busy ones.
At a292c0b8, which has those features, 85 ran again and all passed. They were nearly all of those on reports, status, apps, deploys, the runner and upgrades in place, and 0.6.1's but for `failover` and the two on logging. Changed scripts ran in their changed form.

All nine images of `hosting/build-images` served at dcc51123. Each of the eight that keep data took a record, and had it on another box after the first one's agent was killed.

## Fails

`stress/k27-box-short-of-cpu-is-sealed` is [an open bug](bugs/K27-boxes-short-of-cpu.md). It fails on 0.6.1 too, and its control passes.

Two drills ran last, and the counts above leave them out. `failover/new-warden-moves-dark-orphans` passed at 676cb719.
**`failover/deaths-at-peak-starve-the-starts` failed** at 9b886861, on ten cores that it shared, at a load of 91: 22 of 168 samples never came back, and 35,463 requests of bystanders failed. [It failed before too](kernel-locks.md#at-the-peak).

The archive of 9b886861 ran the tutorial outside the checkout.

## Failed at first

| script | why | afterwards |
|---|---|---|
| `growth/u3-next-app-gets-outside-storage` | **A regression:** [the SQLite example held up a drain](bugs/example-prepare-holds-a-drain.md). | Passes since the fix |
| `hosting/logging-slows-an-app-in-silence`, `reports/logging-holds-an-app-to-100-requests-a-second` | Logging still blocked. | Both pass at b1a96abb. |
| `reload/paused-old-process-stops-all-wakes`, `reload/waiting-upgrade-ends-a-ride-out` | Their helper ends a case by killing the cgroups that are named for its ports. Cases in separate namespaces had the same ports, and each failed as a neighbour ended. | Both pass on ports of their own. |
| `names/deleting-a-large-app-outlasts-the-hold` | One request of 2,762 outlasted the hold of 25 s, at a load of 155. | Passed once at b1a96abb, with a slowest of 16 s. The deletion took over 150 s both times. It was not compared with 0.6.1. |
| `stress/k30-overloaded-edge-sheds-nothing` | Its edge shares a core that others were using. 0.6.1 failed too. | It and its control passed at a load of about 60. |
| `recovery/recover-reports-state-lost-that-never-was` | `recover` asked for `--none-cut-off`, as it does once no box has run for 25 s. The set-up probably took that long. | Passes with the flag, and without it at a load of 55 |
| `http/dotted-header-forges-client-address` | PHP was missing. | Passes with it |

## Changed

Each keeps its verdict, limits and load. A second reader went through the differences, and found that each changes only the set-up or what is printed.

| script | change | why |
|---|---|---|
| `reports/closed-udp-sockets-cut-neighbours-off` | It no longer prints the CPU of slirp4netns. | That is gone. |
| `catalog/stalled-move-happens-twice`, `catalog/stuck-move-is-not-dark`, 0.6.0's `record/load-and-check` | `--create-app` on their moves of a hostname | A move to a missing app is now refused. |
| `rides/edge-with-a-copied-disk-serves-and-kills-another-fleet` | `--rehearsal` on its restore | A second fleet is now refused. |
| `suspected/apps-token-reads-a-boxs-private-folders` | It finds the neighbour's files by their name. | Layers are no longer kept under their image's digest. |
| `apps/prepare-outlives-its-agent` | Its step exits 0 when it runs a second time. | A drain now waits for that. The first run, which is judged, is the same. |
| `recovery/interrupted-upgrade-leaves-no-spare-copies` | `--none-cut-off` | No box runs. Without the flag it fails on 0.6.1 too. |
| `deploys/scheduled-app-stays-on-a-box-without-its-key` | `rebalance=off` | Its set-up failed twice, and passed twice on 0.6.1. In the run that was read, balancing took the app just after `apps move` had named the box that it was already on. Such a move seems not to make balancing wait its two minutes. The difference from 0.6.1 is probably timing, and was not traced. |

## Not run

| scripts | why |
|---|---|
| `stores/minio-box-cut-…`, `minio-drive-blip-…`, `minio-write-outage-…`, `doctor-deletes-…`, `core/stale-seal-…`, `p1-…` | Their store is refused. |
| `recovery/k10-…`, `recover-raises-format-…` | Their release is refused. |
| `core/load-and-check`, `core/earlier-commit-…`, `stress/commits-to-large-slots-…` | They read bindings of format 2. |

## Files that users write

Samples were written again as editors, Windows and spreadsheets save them, and given to the archive of dcc51123. None was misread, and nothing crashed.

| file | forms | what differed |
|---|---|---|
| An import's table; its plain list | 50; 12 | Names that no app may have are refused by line. An extra column, and apps that differ only in case, get a warning. |
| A definition, through the API | 39 | Broken JSON, bad names and unknown keys get 400. |
| A token file | 11 | An empty one is refused. |
| A secret's file | 11 | Trailing spaces, and a second line of spaces, stay in the secret, since they may be meant. An empty one is refused. |
| A volume's archive | 18 | Gzip, zip, members without their folder, and macOS's `._data` are refused with the cause. |

`box.env` was left out, since systemd reads it.
