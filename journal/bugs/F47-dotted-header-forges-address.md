# F47: `X.Real.IP` reached PHP as `HTTP_X_REAL_IP`

**Found by** an independent test of HTTP.

**How it showed.** PHP saw a visitor's values under the reserved names.

**Cause.** Only `_` was taken for `-`.

**Fix.** All punctuation is, for forwarding headers, `Lamplighter-*` and the framing. From a trusted proxy only the proper spelling is kept.

**Test.** `RelayTest.noPunctuationDisguisesAReservedHeader` and `TrustedProxiesTest`.

**Cost.** None.
