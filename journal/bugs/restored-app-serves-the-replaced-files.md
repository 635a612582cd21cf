# An heir serves the files that a restore or an import has replaced (fixed)

**Found by** two independent tests of 0.7.0: one of clients' records (`restored-app-serves-the-replaced-files`), and one of the operator's tools (`heir-serves-the-files-from-before-an-import`).

**How it showed.** An app lost a hostname, and then its box. A restore just after the heir's claim was confirmed. All six reads in the next 30 s showed the replaced files, and the first write got 503.

**Cause.** The heir opened the volume as its claim landed, but the hostname's fence kept it from waking the app. The edit's order looked only at apps that had been asked for, and so was answered at once.
The command edited the head itself. The next wake took the opening from the claim, and did not read the head again. A snapshot in that window made the app's first save fail in the same way.

**Fix.** The order first closes an opening that was made at the claim, and only then looks for the app (`OrderRunner.editVolume`, `BoxVolumes.closeIfOpened`). In the other order, the app could take that opening over in between.
That covers an app that is held back, or has an early run, since both leave the opening in the same place. A volume that is only loaded stays, because its opening finds what has changed.

Reading the head again at each wake was not built. It would put a request into every failover, and an edit could still land just after the read.

**Cost.** After an edit within 20 s of a claim, the app's first wake loads its volume again.

**Tests.** `VolumeEditsTest.anEditReachesTheOpeningOfAnHeirThatHasNotWokenTheApp`, for a restore and a snapshot, and `edit.pml`.
