# F152: behind the Caddy and HAProxy recipes, a request could be sent twice

**Found by** reading, for Caddy: the manual demanded that a terminator send no request twice, and admitted that this one may repeat a GET. The test that was written for it found HAProxy's, which is worse.

**How it showed.** A stand-in for the edge read a request and hung up. Behind Caddy it saw a GET twice. Behind HAProxy 2.6.12 it saw a POST six times over HTTP/2, and twice over a reused HTTP/1.1 connection.

**Cause.** Caddy's client repeats a GET when a connection that it reused breaks. HAProxy repeats nothing itself, but tells the client to, with `REFUSED_STREAM` or by hanging up. It answers 502 only for the first request on an HTTP/1.1
connection. Its makers call that intended (its issues 1495 and 3414).

**Fix.** Caddy reuses no connection. HAProxy passes each request to itself over a new abstract socket, so that it is a first request there, and relays the 502. The socket is named after the configuration file, so that two can run on one machine.

**Tried, with no effect on HAProxy:** `http-reuse never`, `option http-server-close`, `option httpclose`, `option abortonclose`, and `retry-on empty-response` with no retries.

**Test.** `TerminatorsIT.aReadIsNotSentAgainWhenTheEdgeHangsUpOnIt` fails on both old recipes. nginx's was sound.

**Cost.** A loopback connection for each request, and for HAProxy a second hop and twice the descriptors. Not measured.
