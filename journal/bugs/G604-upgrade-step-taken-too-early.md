# G604: an upgrade step, taken when the changelog said, stopped apps

**Found by** an independent test of upgrades (`driver-step-before-the-upgrade-stops-apps`).

**How it showed.** A driver was changed to read `LAMPLIGHTER_VAR_NAME` "before you upgrade". 0.6.0 does not set that, so each app with a variable failed to wake until its box was upgraded.

**Cause.** The step did not say when. Nor did that of `--app-image-dir`, which 0.6.0 refuses.

**Fix.** Both now say to take it while the box is stopped, which such a box must be anyway. It costs nothing.

**Test.** None: only the changelog changed. The script takes the old step, and so still fails.
