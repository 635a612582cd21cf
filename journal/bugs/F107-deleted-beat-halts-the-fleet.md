# F107: the deleted beat of a long-lived box halts the fleet

**Found by** an independent test of the core.

**How it showed.** A box had resent over 1,024 beats in its life. Its beat was deleted, and it reported that the beat "went back from number 2121 to 0".

**Cause.** A warden's stand-in for a lost beat has number 0. The box excuses that by the first of its runs of overtaken numbers, and kept only the last 1,024 runs.

**Fix.** The first run is never dropped.

**Test.** `SupersededBeatsTest`.

**Cost.** None.
