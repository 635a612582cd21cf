# A box took volumes on a kernel that shows stale pages

**Found by** a review of what 0.7.0 assumes of Linux. It has not been seen, since no such kernel was at hand.

**Cause.** The manual asks for Linux 6.19 or one backported fix, and the keeper accepted any kernel from 6.6. Without that fix a reader can cache a page during a direct write, and keep the old bytes.

**Fix.** On a kernel before 6.19, the keeper forces that race on a mount of its own as it starts (`StalePages`). If the old bytes stay, every load fails with the reason.
The new agent of an upgrade makes the same trial if its box has kept volumes, and exits, so that the old release serves on.

**Cost.** One trial mount at a keeper's start, and none from 6.19 on.

**Test.** `StalePagesTest` runs the trial twice. Once it makes the write but reports a failure, after which any kernel keeps the page, and the trial must see that. No test runs the refusal or the failed upgrade, which need such a kernel.
