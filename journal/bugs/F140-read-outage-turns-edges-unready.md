# F140: in an outage of reads every edge turned unready

**Found by** an independent test of the core.

**How it showed.** From 16 s on, each edge said that it "cannot read the bucket, though boxes can". No box could, and all were serving.

**Cause.** A box's word gave the age of its last answered call, which each beat renews.

**Fix.** It gives the age of its last read of the roster. A box of 0.4.0 still gives the other.

**Test.** `anOutageOfReadsLeavesTheEdgesReady` in `OneSidedOutageTest`. The first case passes.

**Cost.** None known.
