# A rollback dropped a `volume=` that had been set

**Found by** the simulator: seeds 770101232 and 770102125 of size `files` failed `DefinitionsHold` at 77712905. No release had it.

**How it showed.** An operator set `volume=/data`, and that version failed to start for another reason, such as a bad image. A rollback then succeeded and left the app with no volume, so what it wrote in `/data` would go with its run.

**Cause.** Since [a fallback lacks provisional folders](fallback-runs-without-its-folder.md), a rollback from a failed version took the volume's keys from the fallback.
The failed version is also tried again whenever its fallback fails, so it could have served with the folder just before the rollback began.

**Fix.** A rollback leaves the volume's keys as they are, as the manual says. It gives up only the folders that a failed version's image declared.

**Also considered.** Letting the checker accept the loss of the key. The operator had asked for the folder, and only `volume=` may take one away.

**Cost.** If `volume=` itself names a folder that cannot be mounted, a rollback fails until that key is mended. The fallback serves meanwhile.

**Test.** `VolumeKeysTest.aRollbackKeepsTheKeysOfAVersionThatFailed`.
