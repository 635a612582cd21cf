# F151: an endpoint with a trailing dot bypassed `HTTPS_PROXY`

**Found by** reading.

**How it showed.** With `NO_PROXY` empty, `https://s3.store.example.` got no proxy.

**Cause.** The empty list was read as one entry, the domain `.`, in which such a name ends.

**Fix.** A trailing dot is dropped from the name and from each entry.

**Test.** `AddressTest.theProxyIsForTlsToHostsThatAreNotExempt`.

**Cost.** None.

**Without the fix,** as an independent review ran it. Three rows get the wrong route, in both directions.
