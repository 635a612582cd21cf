# G600: behind each TLS recipe, a cut reply looked whole to an HTTP/1.0 client

**Found by** an independent test of ad304d0d. 0.6.0 has it too.

**How it showed.** `recipes-mislead-an-http10-client`: the client got 200, half of the body and TLS's close_notify. Caddy also sent it a 103. Separately, nginx's recipe dropped the port from `Host`.

**Cause.** HTTP/1.0 has no chunks, so only a reset can show a cut. The edge resets such a client of its own, but all three terminators close in order. nginx's `$host` has no port.

**Fix.** The recipes answer HTTP/1.0 with 505, before any app sees the request. nginx's adds the port.
Refusing only the replies that have no length would serve more, but the app would have acted by then. That was not built.

**Cost.** No HTTPS for such clients. `ab` is one, and so is nginx 1.22's `proxy_pass` without `proxy_http_version 1.1`.

**Test.** `BrokenExchangesIT.aClientThatCouldNotSeeACutIsRefused`, and `TerminatorsIT` for the port.
