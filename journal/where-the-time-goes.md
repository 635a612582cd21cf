# Where the time goes

## The questions

The main job is a failover, in two forms: silent deaths in the container fleet, and a lost site of 600 boxes. One machine can run neither at full size without becoming the limit itself.
So on many machines: how far is each from the least time that its hardware could need, what do the machines do meanwhile, and why are the last ones last?

The first needs 30 machines of 2 cores, and the second 24 of 8. Each also needs three edges, and one machine for the store and the drill.
