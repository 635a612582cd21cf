# F103 and F104: the library cut a reply that looked whole, or left one hanging

**Found by** an independent test of the library.

**How they showed.** A handler sent a head and left the body to another thread, as the JDK's server allows. The visitor got a complete 200 with 0 of 10 rows (F103). A handler that threw an
`Error` left its request open for 60 s (F104).

**Cause.** The library closed the exchange when the handler returned, which writes the last chunk. And it caught only `RuntimeException`.

**Fix.** A reply ends when the app closes it. One of a stated length also ends if it is complete when the handler returns, as the manual's example relies on. An `Error` fails the request as an exception does.

**Tests.** Two in `EmbeddedAppsTest` fail on 0.4.0. The first case passes in both forms, and so does its control.

**Cost.** A handler that streams a reply of no stated length and never closes it now hangs. Nothing tells it from one that will write more, and a hang is the visible failure.
