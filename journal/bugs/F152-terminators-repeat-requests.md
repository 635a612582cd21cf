# F152: behind the Caddy and HAProxy recipes, a request could be sent twice

**Found by** reading, for Caddy: the manual demanded that a terminator send no request twice, and admitted that this one may repeat a GET. The test that was written for it found HAProxy's, which is worse.

**How it showed.** A stand-in for the edge read a request and hung up. Behind Caddy it saw a GET twice. Behind HAProxy 2.6.12 it saw a POST six times over HTTP/2, and twice over a reused HTTP/1.1 connection.

**Cause.** Caddy's client repeats a GET when a connection that it reused breaks. HAProxy repeats nothing itself, but tells the client to, with `REFUSED_STREAM` or by hanging up. It answers 502 only for the first request on an HTTP/1.1
connection. Its makers call that intended (its issues 1495 and 3414).

**Fix.** Caddy reuses no connection, and HAProxy offers no HTTP/2. Over HTTP/1.1 it hangs up on a reused connection just as a dead edge does with no terminator, and what follows is the client's choice.

**Tried, with no effect on HTTP/2:** `http-reuse never`, `option http-server-close`, `option httpclose`, `option abortonclose`, and `retry-on empty-response` with no retries. `option httpclose` does give a 502 over HTTP/1.1,
for a TLS handshake on every request.

**A losing design, in bfc6ed7.** HAProxy passed each request to itself over a new abstract socket, so that it was a first request there. The test passed. An independent test then found (F163) that a reload failed 34 of 2,879 requests,
and that the variable in the socket's name was empty, so that a second HAProxy could not start.

**F163 also found two faults of 0.4.0's recipe.** Over HTTP/2 a reply that the edge had cut ended cleanly, 10 times of 10, which is the second reason to offer none. And a visitor who left a quiet stream kept its place for an hour, until
the app was refused; `option abortonclose` ends that.

**Test.** `BrokenExchangesIT`. nginx's recipe was sound.

**Cost.** A loopback connection for each request behind Caddy; not measured. No HTTP/2 behind HAProxy. Only Debian's 2.6.12 was to be had here, so later versions may do better.
