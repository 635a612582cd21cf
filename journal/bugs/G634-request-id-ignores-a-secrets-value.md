# G634: a request id that is reused with another secret counts as a repeat (open)

**Found by** an independent test of the commands.

**How it shows.** Two calls of `apps set` had one request id, and differed only in a secret's value. Both got 200, and the second changed nothing. Any other difference gets 409.

**Cause.** An id is stored with a digest of its command, which leaves secrets' values out.

**Rejected.** To digest them too. Whoever reads the bucket could then test guesses at a secret, if the id is as easy to guess as `order-17`.

**Left to try.** Have the app's box open both secrets and compare them, as it does in a deploy. A repeat would then need a running box.

**Test.** `ConditionalDefinitionsTest.evenIfTheOtherDiffersOnlyInASecretsValue`, expected to fail.
