# `restore --as` overwrote the living app

**Found by** an independent test of the operator's tools (`restore-as-overwrites-the-living-app`).

**How it showed.** `restore DIR --app shop --as shop-monday` exited 0, and `shop` lost its state and definition.

**Cause.** The restore looked the app up by its id, and took the living one under any name.

**Fix.** With `--as`, it refuses an app that lives under another name. `--none-cut-off` and `--wait-for-rides` were ignored with `--app` and `--lost-only`, and are now refused there.

**Not built.** A copy under a new id, since secrets are sealed to the old one.

**Tests.** `VolumeBackupTest.aNewNameIsRefusedForAnAppThatLives`.
