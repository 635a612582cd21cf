# G634: a request id that is reused with another secret counted as a repeat

**Found by** an independent test of the commands.

**How it showed.** Two calls of `apps set` had one request id, and differed only in a secret's value. Both got 200, and the second changed nothing. Any other difference gets 409.

**Cause.** An id is stored with a digest of its command, which left secrets' values out.

**Fix.** The digest now covers the secrets and the id's own text, which is stored nowhere. So only one who has the id can test a guess at a secret. A change with a secret is refused unless its id contains a random UUID.

| option that was not built | why not |
|---|---|
| Digest the secrets under any id | Whoever reads the bucket could test guesses, if the id is as easy to guess as `order-17`. Any comparison that a caller can make alone is open to a reader who knows as much. |
| A slow digest, as for passwords | It only slows those guesses, and takes the edge's time. |
| Have the app's box open both secrets | It takes any id. But a repeat would need a running box, and each remembered id a copy of its secrets. |

**Cost.** Whoever has both the bucket and a caller's ids can test guesses at those changes' secrets.

**Tests.** In `ConditionalDefinitionsTest`, those from `evenIfTheOtherDiffersOnlyInASecretsValue` on.
