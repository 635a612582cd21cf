# A container's program with the file capability NET_RAW could not start

**Found by** an independent test that replayed other systems' bug reports.

**How it showed.** In `program-marked-net-raw-cannot-start`, the app's log said only "Operation not permitted". The same image runs under Docker.

**Cause.** The kernel refuses to execute a file that asks for a capability outside the bounding set, and a container [lacks that one on purpose](../ordinary-images.md).

**Fix.** `FileCapabilities` takes `NET_RAW` off each program of a new layer, and leaves its other capabilities.

**Rejected.** To give containers the capability, and filter raw sockets. It also allows `SO_MARK` and `IP_TRANSPARENT`, and each would need a filter of its own.

**Cost.** One system call for each program in a new layer. A `rootfs:` folder is the operator's, and is not changed. Nor is a layer that 0.7.0 unpacked.

**Test.** `UnpackingTest.aProgramLosesNetRawAndKeepsItsOtherCapabilities`.
