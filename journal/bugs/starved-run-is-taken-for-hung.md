# A run that was starved of a core was restarted as hung

**Found by** reading, in a search for ways in which an orphan never comes back. No drill has shown it.

**How it would show.** An app listens before it has loaded, on a box whose core is full. It answers nothing for `--hang-timeout`, is killed, and begins again beside the same neighbours.

**Cause.** The limit on a start left out the wait for a core, and the limit on a hang did not.

**Fix.** A run is not judged while it has waited for a core for over half of its silence, and has had less CPU than a tenth of the timeout. Leaving the whole wait out would have spared an app that spins for as many timeouts as it has busy neighbours.

**Cost.** A spinning app that gets under a tenth of a core is restarted later.

**Test.** `StarvedRunTest`.
