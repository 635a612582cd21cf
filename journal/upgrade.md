# Raising the bucket's format

## The problem

Every release so far wrote format 1, so each could run beside the others. That let a 0.2.0 command lower a wildcard name's
generation on a 0.3.0 fleet, from 5 to 1. This release also adds settings, which a 0.3.0 warden drops when it rewrites the roster.
The only lever on an old release is the object `cluster`: it reads that once, as it starts, and refuses a newer format.

## Options

These were weighed; only the last was built.

| option | why not |
|---|---|
| The first new node raises it | An old box that restarts halfway through the upgrade is stranded, and so are the scripts' commands. |
| Only `cluster upgrade` raises it | Whoever forgets it keeps the hole for good, and nothing fails to tell them. |
| A warden raises it | Boxes may not write `cluster` under the shipped policy. |
| Wardens put a value in the roster that old releases cannot parse | Old commands would call the roster corrupt, and advise `recover`. |
| **Edges and commands raise it once no old node is left** | The way back closes with the last node. Leaving one box on the old release keeps it open. |

A box's release is in its beat and in the roster. An edge's is a new field in `edges`, whose absence means "old", so an old edge that
rewrites the object can only delay the upgrade. Nothing in a small fleet's bucket says whether an old edge still runs: one that is gone
for good needs `--force`, and `status` says so. With no box running nothing is raised unasked, since the fleet may start on either release.

What is left open: an old node that was cut off for over two minutes, and never restarted, can rejoin after the format has risen.
It is as safe as during the upgrade, but as a warden it may drop the new settings. `status` shows its version.

## Spare copies

A small fleet's whole catalog was in `catalog/head`, and the settings only in the roster.

| option | why not |
|---|---|
| Fold every change into its pages | Two or three more writes for each changed row, where the log exists to save them. |
| Write a copy beside the head, at the same time | `recover` could not tell the copy of a commit that landed from that of one that lost. |
| **Write a copy after the head, and answer then** | One more write in a row for a lone change. In a stream the next commit does not wait for it. |

## Checking it

`bench/upgrade.py` starts 0.3.0 with four boxes and two edges on loopback, and restarts them one by one under about 400 requests a
second, a fifth of them commits. Each client knows the count that its hostnames must answer. Halfway it kills one box of each release.
