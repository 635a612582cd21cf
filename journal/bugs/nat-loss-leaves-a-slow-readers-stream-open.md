# A NAT's loss leaves the stream of a slow reader open

**Found by** an independent test of the clients, with the script `nat-loss-leaves-a-slow-readers-stream-open`. **Fixed,** but for two narrow cases.

**How it showed.** After the loss, a WebSocket to an app that read slowly was still open 120 s later, and an upload failed after 56 s. The promise is 30 s.

**Cause.** `KeepAlive` counted retransmissions. Behind a shut window the kernel sends probes instead, and no keepalive.

**Fix.** `Silence` gives a connection up once no segment has come for 25 s, and something of this end's is unanswered, a probe included. Counting probes is not enough, since their gaps double up to two minutes. So it also gives up a connection
on which the peer's own keepalive has been seen, and has then stopped for 25 s while this end was reading. In the script the two clients now hear after 24 and 25 s.

**What is left.** If neither end reads, or a TCP proxy lies between box and edge, only the next window probe finds the loss, up to two minutes later. `TCP_USER_TIMEOUT` would cut off a living peer that is slow to read.
`TCP_RTO_MAX_MS` would bound the gaps, but needs Linux 6.15, and was not tried.

**Test.** `SilenceTest`, which feeds the judge with a model of the kernel's counters. Only the script has lost a real connection in that state. `soIsOneWhereNeitherEndReads` is expected to fail.
