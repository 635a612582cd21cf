# R2: containers meet each other's closed connections

**Found by** an independent test of the containers' network, with the script `short-connections-stall`. **Open.**

**How it shows.** Three containers each make 8,000 short connections to a server that closes first. None failed, but 34 took a second or two. With one container none did. Under 0.6.1, 10 stalled or timed out, for a cause that was not traced.

**Cause.** The server keeps a closed connection for a minute, and the machine frees its port after 3 s. Each container stamps its segments by a clock of its own, so the next one's SYN from that port can look old. The server
refused 3,020 that way. Most of those connections opened at a quick second try.

**Not tried.** Keeping closed flows for a minute lets one app fill the machine's table. Turning containers' timestamps off leaves the same trouble with sequence numbers.

**Test.** `RouterIT.aPortThatANeighbourHasJustUsedNeedsNoSecondTry`, which is expected to fail.
