# The work that CI refused, and what ships of it

**Problem.** e53b1f58 came after 0.6.0 and was refused for one flaky test. It held five features, which a round of fixes may not add, and also fixes, tests, an audit in CI and a shorter manual.

**Where it is.** Its tree is commit **f4db03ba**, whole. The history of its own commits was lost, so the pages of this journal that name them cannot be followed up. A later round can take from there:

| feature | its page |
|---|---|
| Boxes that dial out | [dial-out.md](dial-out.md) |
| The route feed, and a user's own proxy | [route-feed.md](route-feed.md), [trusting-a-proxy.md](trusting-a-proxy.md) |
| Events, named tokens, the status page's apps and headroom, a dashboard | [events.md](events.md) |
| Apps' logs, the access log, and usage records | [logs-and-usage.md](logs-and-usage.md) |

Bugs K80 to K82 were in those features alone. 0.7.0 ships dial-out, logs, usage, the access log and a dashboard. The route feed and events are still in no release.

## Options

| option | work |
|---|---|
| Go back to 0.6.0 and port the rest | The fixes and a clean-up were spread over 500 files with no commits to pick, and every other fix would have had to wait or collide. |
| **Take the features out** | Most were whole new files. About 150 others had hunks to undo. |

## What else could not ship as it was

That tree took format 3 for unreleased, and [demanded a checksum](fuzzing.md) in the roster, beats, the catalog's head, an edge's key and more. It would have read all of 0.6.0's as corrupt.
Those objects are still written with a checksum, which 0.6.0 skips as an unknown field. It is checked where it is present, so one changed digit is still found. Only a binding must have one, as before.

The fuzz tests `aChangedObjectIsNeverTakenForAnother` and `anEdgesKeyIsTheSameOrCorrupt` therefore pass over a body whose checksum field was destroyed as well, unless it is a binding: no reader can tell that from what 0.6.0 wrote.
