# X7: a repeated restart or move acted twice

**Found by** a review of the manual.

**How it showed.** With one request id, an interrupted `apps restart` and its repeat restarted the app twice. A move to any box chose a second box. A volume's import could reach the next app of the name.

**Cause.** The id was stored only as the command ended.

**Fix.** The first call stores its plan in the catalog: the app's id, and a move's boxes. A restart's order is named by the request, and from format 5 on the binding keeps the last eight names.

**Not built.** The plan alone cannot tell whether a restart's order was placed.

**Cost.** One more write of the catalog for each such call with an id, and up to 120 bytes in the binding.

**Tests.** `InterruptedRequestsTest`.
