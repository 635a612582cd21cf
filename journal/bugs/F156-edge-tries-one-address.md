# F156: an edge tried only the first address of a box's name

**Found by** reading, and shown on real processes: a box whose name's first address was dead was never reached.

**Fix.** `AddressRace` dials them in order, each when the last has failed or has had 250 ms. An address succeeds only once the box has shown its key.

**Test.** `BoxAddressesIT`.

**Cost.** A silent address costs each new connection 250 ms. A handshake that takes longer starts a second one at the next address.
