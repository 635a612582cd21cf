# F7: a new customer got an app that had changed its domain

**Found by.** An independent test of the catalog, with no fault.

**How it showed.** A customer moved from one domain to another. Whoever added the old domain next read and wrote that customer's
live state.

**Cause.** The default app has the hostname's name, and was refused only if it had no hostname left.

**Fix.** A default app that exists at all is refused, also one that a hostname is only moving to. `--replace` with no app leaves a
hostname where it is; it used to move it to a new, empty app.

**Test.** `aDefaultAppThatHasOtherHostnamesIsNotGivenAway`, `norIsOneThatAHostnameIsMovingTo` and
`replaceMovesNoHostnameThatIsGivenNoApp` in `OverlappingChangesTest`. With the `operator.hosts` package of 0.4.0 in place of
today's, the simulator's `GrantsKept` reports this kind of fault in 47 of seeds 1 to 1,500, first at seed 33.

**Cost.** A script that adds `www.shop.example --app shop.example` and then a bare `shop.example` must name the app both times.
