# An image that was set was fetched only after the old run had stopped (narrowed)

**Found by** an independent test of planned moves, with a registry that sent 64 KiB a second.

**How it showed.** `apps set image=NEW` and then `apps restart` left the app dark for the whole fetch. That was 64 s, and 39 of 142 requests got `overloaded`.
A wake after the `set` waits as long. So does a failover, if the registry began to hang between the `set` and the standing heir's fetch: it falls back after a minute.

**Cause.** Only a deploy fetched while the old run served. Any other start tries the next version first, and falls back only once that fetch has failed.

**Mended nearby.** Standing heirs keep the image that was set, and a drain serves on while its taker's fetch hangs.

**Rejected.** To start the old version whenever the new image is not at hand. The next run would then not be of the version that was set, even with a healthy registry.

**Fix.** The app's box fetches the image at the `set`, if it has run the app (`NextImage`). Until then an app that serves neither falls asleep nor is restarted. One that is failing, or must not run, waits for nothing.
If the fetch fails, a restart goes straight to the old version. In the simulator, with a fetch of 70 s, no request of a restart now waits for 2 s.

**Cost.** `apps restart` takes as long as the fetch. If that outlasts its `--timeout`, it says that the restart is still to come.

**Left** for an app that is asleep at the `set`, or crashes or moves, and is asked for before the fetch has ended. A `set` promises that the next run is of its version, so the visitor waits.

**Left to try.** Store the version only once the image is there, as a deploy does. A `set` would then take as long as a fetch, and need a box with room on its disk, even for an app that never wakes.

**Tests.** In `PreparedTakersTest`, those from `aRestartWaitsForAnImageThatWasSet` on. `andAWakeMeanwhileDoesNotWaitForIt` is expected to fail.
