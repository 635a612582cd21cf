# A lost site at the dense size, on many machines

## The questions

One machine of 32 cores leaves these open.

1. **How long is a site of the dense fleet dark?** A thousand boxes do not fit as processes with guards, and a lost site saturates the machine at 600 already. So its timings measure the machine.
2. **What do real delays cost** the pushed roster and the claim on a seal, which add hops between sites where reads of the bucket were?
3. **Do container boxes keep a witnessed lease of 1 s through a wake storm?** On one machine [a healthy one was sealed](container-fleet.md#with-witnesses), but thirty boxes shared a kernel.

The smallest fleet that answers them has a machine for each of 60 container boxes, and 940 boxes of the demo app on twelve more. Eight edges, and the store with the drill, have their own.
