# Stores into a mapping vanished beyond the quota

**Found by** an independent test (`mapped-writes-past-the-quota-vanish`).

**How it showed.** An app filled a sparse mapped file of 100 MiB on a volume of 32 MiB, with no `msync`. After a clean restart 36 of its 100 confirmed records were gone, and nothing was logged.

**Cause.** A disk refuses such a store with SIGBUS. FUSE does not ask until it writes the page back, and tells only `msync` of a refusal. Replies did not wait for that.

**Fix.** Output now [waits for mapped stores](../mapped-stores.md). Pages may still fill twice the quota. One that does not fit even then ends the volume with that reason, so the run is killed, and nothing that followed the store is confirmed.

To refuse the page's fault was not built: the keeper cannot tell a fault for a store from one for a read, and a page that was read earlier makes no request at all.

**Cost.** A program that would have handled the error of `msync` is now killed, as it would be on a disk. It loses its other unconfirmed writes, as in a crash.

**Test.** `MappedStoresTest.storesThatDoNotFitEndTheVolumeAndAreNeverConfirmed`.
