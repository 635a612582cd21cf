# A slow command put an empty volume in place of a lost one

**Found by** seed 914067 of the size `files`. **Fixed.**

**How it showed.** `volumes snapshot` read an app's record before its volume was first opened, and then waited 28 s for its turn. Meanwhile a box opened the volume, and the store lost its head.
The command made a new, empty head. The app would have started on that, where it should be refused as `state-lost`. The seed failed only because the store later put the old head back.

**Cause.** A missing head is no loss while the record's mark is 0, and the command judged by the record as it had first read it.

**Fix.** A command whose mark is 0 reads the record again once the owner has had its turn, and judges the head by that. Snapshots, restores and imports share this step.

**What is left.** The first opening and the loss could both fall between that read and the command's put.

**Cost.** A few more reads, for an edit of a volume that has never been opened.

**Test.** `EditsTest.aCommandThatBeganBeforeTheFirstOpeningPutsNoEmptyVolumeInPlaceOfALostOne`. The seed passes.
