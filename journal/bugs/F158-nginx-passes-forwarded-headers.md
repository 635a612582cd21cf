# F158: behind the nginx recipe, a visitor's uncommon `X-Forwarded-*` reached the app

**Found by** reading: the manual demanded that a terminator replace them all, and admitted that this one does not.

**How it showed.** A visitor's `X-Forwarded-User` reached the app, as if the trusted proxy had set it.

**Cause.** nginx can drop a header only by its whole name, and the edge believes a trusted proxy.

**Fix.** The recipe lists what it sets in `X-Forwarded-Only`, and the edge drops every other forwarding header. That name has the prefix itself, so a sound terminator never passes a visitor's on.

**Options.** The headers-more module drops by prefix, but is not in every nginx. An edge that kept only well-known names would break terminators that add their own, such as a client's certificate.

**Test.** `TerminatorsIT.nginx` fails without the fix.

**Cost.** A deployed copy of the recipe must be replaced. The first version no longer blanked the common names, and an independent test forged `X-Real-IP` through it to an edge of 0.4.0; those lines are back.
