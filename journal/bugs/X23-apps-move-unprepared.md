# X23: a split moved apps unprepared, and apps on `--app-image` had no standing heir

**Found by** a reading of [what prepared heirs left open](../prepared-heirs.md).

**How it showed.** After `slots` was raised, an app that served was stopped before its next box had its image, and its visitors waited for the fetch. An app that named no image needed the registry for every failover.

**Cause.** Only `apps move` and deploys gave the order to prepare. And an owner named only builds for its heirs to keep, while each box looks `--app-image` up for itself.

**Fix.** A split has each app prepared unless its owner's beat shows that it sleeps. An app that cannot be prepared stays, others go in its place, and the split does not end without trying it again.
For an app that names no image, the owner asks the heir to keep the heir's own (`AppImage.ofTheBox`). That also pins a tag there, so the failover asks no registry.

**Rejected.** To name the owner's build. The heir would have the layers, but would still have to look its own tag up.

**Cost.** A beat need not list every app that is awake. If it does not, a split prepares all the apps that it takes from that slot, sleeping ones too. A box with `--app-image` now fetches it before it has run any app.

**Tests.** `PreparedTakersTest.aSplitOfSlotsWaitsToo`, `StandingHeirsTest.anAppThatRunsItsBoxsOwnImageFailsOverWithNoRegistry` and `DefaultImageHeirIT`.
