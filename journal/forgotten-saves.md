# Telling heirs how far a volume had come

**Problem.** An app's record had its volume's mark from the first opening and from each sleep. If the store took the head back while the app was awake, and the box died before its next save, the heir
served the older files in silence, however much they lacked. `ForgottenSaveTest` showed that in the simulator.

| where the mark goes | cost | verdict |
|---|---|---|
| Into the record at each save | A second put for each reply, from the bindings' budget | Not built. The head exists to avoid that. |
| **Into the record every ten minutes,** if it has risen | At most one write of the binding in that time for each app that writes | Kept. It alone outlasts every node. By itself it leaves ten minutes unseen. |
| **Into the beat's entry for the app** | About 25 bytes for an app that has written. No request, since heirs read that beat to wake the apps. | Kept. By itself it leaves one beat's period unseen. |
| **Into each reply,** which the edge remembers, and adds to the notice of a seal | About 20 bytes on a reply, and an update of a map | Kept. It covers that last period, as [for commits](edges-remember.md). |
| Into the roster, as bindings' sequences are | One number for each volume in every snapshot | Not built. There are far more volumes than slots. |
| The heir waits for the beat before it opens | A read on the path of every failover, and thousands when a site dies | Not built, by rule 26. |
| The heir looks for objects that are newer than its head | A listing | Not built. An upload that was never confirmed looks the same. |

The costs are counted from the formats, and were not timed.

A mark names its volume by the last 12 digits of the id, since a restore may give the app a new volume with a lower mark. An heir that finds a loss by such a mark stores it in the record, or its
own heir would serve. A recovery voids what edges and boxes have heard. The app is refused as `state-lost`, and the fleet runs on, since no other app depends on that head.

## Marks that come late

In 0.7.0 a mark counted only if it came before the opening, and [several ways lost it](bugs/heir-misses-a-known-save.md). An opening raises the head's mark, and so does each save, so a late mark cannot be compared with the head.

| how to use a late mark | verdict |
|---|---|
| **The heir remembers the mark that its first opening found** | Kept. It costs no request. It lasts while that box has the app. |
| **The head keeps what its last 16 owners found,** each by a hash of its incarnation | Kept, from format 5 on, since the first [missed a second move](bugs/late-mark-is-missed-after-a-second-move.md). It costs no request, and at most about 130 bytes of a head. |
| The same by generation | Not built. Marks travel with their incarnation already, and a generation would change every beat, reply and link. |
| The app's record keeps that | Not built. It would cost a write of the binding after each opening, in every failover. |
| The box that returns reads the head itself | Not built. One opening hides one lost save from it. |

The heir's own marks are above what it found, and edges, beats and copied disks can bring them back to it. The first design had the edge tell them apart by the binding's generation, and then by its claim.
Neither would have helped with a copied disk. So marks travel with the incarnation that made them (`Saves`), and a box skips its own. The marks in a seal's notice name none, and are still only floors.

A first version compared marks with an opening of an earlier tenure, while the app's return to that box was still opening its volume. Two of 74 fresh seeds refused a sound volume (97100028 and 97100073, with files).

By the time of such a find the heir's heads may have passed the lost mark, so recording that mark would stop no later heir. The record gets a mark that no head reaches (`AppVolume.FORKED`), which 0.7.0 obeys too.

`mark.pml` has the rule, and [a limit](bugs/forgotten-save.md) remains.
