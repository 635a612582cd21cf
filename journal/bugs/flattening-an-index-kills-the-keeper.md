# Writing a large index killed the keeper

**Found by** an independent test of the core (`flattening-an-index-kills-the-keeper`).

**How it showed.** Two apps made tens of thousands of links with targets of 4,000 bytes, within their quotas, and then touched each. The keeper ran out of heap, and every app with a volume on the box was killed.

**Cause.** A layer of the index can be as large as the tree. It was built in one array that doubles, once to measure it and once to store it, and was then copied twice more. No pool counted any of that.

**Fix.** The writer hands on each object's worth as it goes. Measuring keeps nothing, and storing holds the layer once, until it is sent. That is no more than the tree, and the heap has room for it beside the pools.

**Cost.** None that was seen.

**Test.** `KeeperIT.theLargestTreeThatItAcceptsCanBeWrittenWholeWithinItsHeap`.
