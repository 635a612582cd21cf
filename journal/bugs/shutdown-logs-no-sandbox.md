# A box that shut down logged "no sandbox could be made"

**Found by** independent tests of hosting and of the operator's tools, at SIGTERM after an upgrade in place.

**How it showed.** Six warnings said that the box's log had the reason, and it had none.

**Cause,** by reading. A guard makes six spare sandboxes as it begins. One that ends just then kills them, and took their deaths for failures. After an upgrade in place that is the usual order, since the old guard gives way to a new one as soon as the last app has stopped.

**Fix.** A guard that is killing everything does not log its spares' failures. It costs nothing.

**Test.** `SandboxesTest`.
