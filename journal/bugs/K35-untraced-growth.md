# K35: growth in the soaks that was never traced (open)

**Found by.** The hour-long soaks; see [the release check](../release-check.md).

**How it showed.** One edge of 3 grew by 19 MB, and one box of 17 by 11 MB, of resident memory. Two boxes in each of two soaks gained up to 27 descriptors. No live heap was flagged, and the descriptors' medians did not rise.

**Cause.** Not traced. It is not known to be a leak.

**Tried.** Nothing. A soak of several hours, with native memory tracking and a listing of the descriptors, would tell a leak from a pool that is filling.

**Test.** None. The simulator has no native memory and no descriptors.
