# A pending move cost an orphan its early run

**Found by** an independent test of the container fleet on separate machines.

**How it showed.** A box died while one of its slots was on its way to another. That app started only after the claim, and its image was fetched at the pace of a move. In 20 deaths among 30 boxes, 20 of 722 orphans met this, and 16 of those missed their target.

**Cause.** The taker was the slot's heir already, so the slot got no standby, and nothing told the taker that the owner had fallen silent.

**Fix.** The owner's other slots do get standbys. If that box is sound by its own last word, the taker reads the binding, the beat and the volume again, and gives an orphan's notice. It goes back to the move if the standbys are withdrawn.

The first version lost the run again every two seconds in a real drill. A taker keeps reading the binding, and two reads of one that holds an app's state were never equal. They are now compared by the name of their write.

**Cost.** Those reads, and an early run that is thrown away after a false alarm. A box that is being drained has no other slots, so its takers still wait for the seal.

**Tests.** `DeathAmidMovesTest`, and `EarlyRunsTest.butNotOneThatWasLoadedForAMoveWhileItsOwnerWroteOn`.
