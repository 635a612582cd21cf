# N14: a store that had fallen behind was buried under handshakes

**Found by** a profile of the store in `crash-storm`, at an eighth of its size on four cores.

**How it showed.** Long after the last agent had started, only half of the boxes got a beat through in any ten seconds, and the store spent 85% of its CPU on TLS handshakes.
It takes no storm: 120 boxes whose store had little CPU to spare never came back from one pause of 8 s.

**Cause.** The client took a late reply for a dead connection. After 400 ms it closed its idle connections, and each copy of a call closed that of the one before, even in the middle of its handshake.
So every late reply cost the store a handshake, which is its dearest work, and made the next reply later. Beats did that twice a second, without any limit.

**Fix.** A handshake goes on when its call ends, and the next call takes the connection. A store that has answered a handshake late is slow and not gone, so it keeps its connections, and gets one new one at a time.
One that accepts connections and answers no handshake gets them ever more seldom (`Handshakes`). [The options and figures](../under-strain.md#a-store-that-is-short-of-cpu).

**Cost.** If a proxy accepts connections throughout an outage of over 5.5 s, and never passes them on, a box finds the store again up to 2 s after its return, where it took 0.5 s. A node that has no beat to send takes up to 8 s.
For 10 s after a slow handshake, connections that a gateway has dropped are found one by one. As first written, this fix [could cost a lease](one-slow-handshake-lapses-a-lease.md).

**Tests.** `HandshakesTest`, `CopiesTest.oneToAStoreThatIsSlowWithHandshakesKeepsItsConnection` and `TlsTest.aHandshakeGoesOnThoughItsCallIsGivenUp`.
