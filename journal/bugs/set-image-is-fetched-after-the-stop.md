# An image that was set was fetched only after the old run had stopped

**Found by** an independent test of planned moves, with a registry that sent 64 KiB a second.

**How it showed.** `apps set image=NEW` and then `apps restart` left the app dark for the whole fetch. That was 64 s, and 39 of 142 requests got `overloaded`.
A wake after the `set` waits as long. So does a failover, if the registry began to hang between the `set` and the standing heir's fetch: it falls back after a minute.

**Cause.** Only a deploy fetched while the old run served. Any other start tries the next version first, and falls back only once that fetch has failed.

**Mended nearby.** Standing heirs keep the image that was set, and a drain serves on while its taker's fetch hangs.

**Rejected.** To start the old version whenever the new image is not at hand. The next run would then not be of the version that was set, even with a healthy registry.

**First fix.** The app's box fetches the image after the `set`, if it has run the app lately (`NextImage`). Until then an app that serves neither falls asleep nor is restarted.
If the fetch fails, a restart goes straight to the old version. That left an app which was asleep at the `set`, or crashed or moved, and was asked for before the fetch had ended.

**Fix.** The version is stored only once its box has the image (`HeldDefinitions.setOnceFetched`). Until then every wake, restart and move is of the last version. An image that is named by its digest now goes to the box too, but is still not looked up.

- A box that lacks the present image fetches nothing. That app's visitor waits for a fetch in any case, and setting thousands of apps that never wake must not fill the disks.
- The fetch holds nothing up. A later change has the version stored at once, and an upgrade in place begins the order again. A fetch that fails stores it too, since a `set` falls back. The first fix covers these.

**Also rejected.** To store at once, and start the old version until the command has its answer. A box cannot tell whether an earlier owner has given that answer already.

**Cost.** `apps set image=…` takes as long as the fetch, and waits for ten minutes where it waited for 90 s. An heir needs time for the new image, as it does after a deploy.

**The checker.** `DefinitionsHold` excused every later fallback on a box that had once failed to fetch a version. That now lasts 90 s. The box had the like fault: it remembered a failed fetch until a fallback had served, even if nobody waited for that any more.

**Tests.** In `PreparedTakersTest`, those from `aRestartWaitsForAnImageThatWasSet` to `anUpgradeInPlaceDoesNotWaitForThatFetch`.
