# F179: behind an older nginx recipe, a visitor could hide its address

**Found by** an independent reading of the fix of [F158](F158-nginx-passes-forwarded-headers.md), which caused it. No release had it.

**How it showed.** A request from a trusted proxy with `X-Forwarded-Only: nothing` got `X-Forwarded-For: 127.0.0.1` and `X-Forwarded-Proto: http`. So the visitor looked like the proxy's own machine.
This was shown on the edge's class, and not on real processes.

**Cause.** The fix took it that a terminator drops a visitor's `X-Forwarded-Only`. The recipe of 0.4.0 passes it on, as does any proxy that cannot drop headers by prefix.

**Fix.** The list cannot leave out `X-Forwarded-For`, `X-Forwarded-Host` or `X-Forwarded-Proto`, which is what the manual already said.
Behind such a proxy a visitor can still make the edge drop any other forwarding header that the proxy sets. Sending the list from that proxy ends that.

**Test.** `TrustedProxiesTest.aListOfHeadersCannotHideTheVisitorsAddressOrScheme` fails without the fix.

**Cost.** None.
