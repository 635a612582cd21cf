# F46: a visitor could pass for 127.0.0.1

**Found by** an independent test of HTTP.

**How it showed.** Behind the shipped HAProxy recipe, `Connection: X-Forwarded-For` left the app with only HAProxy's address.

**Cause.** HAProxy passes the visitor's `Connection` on, and the edge removed the headers that it named before reading them.

**Fix.** `Connection` never removes a header that describes the client. A stranger's are dropped as before.

**Test.** `RelayTest.connectionCannotRemoveAProxysAccountOfItsVisitor`.

**Cost.** None.
