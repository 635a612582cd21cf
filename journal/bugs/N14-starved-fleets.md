# N14, N19, N34: 600 boxes on one starved machine

**Found by** drills of 0.6.0, and an independent run.

**How it showed.** [Such fleets](../costs-0.6.0.md#runs-that-did-not-finish) had not recovered two minutes after a storm of crashes, or never started (N14). Two hostnames were rebound only after 68 s (N34).
[The upgrade from 0.5.0](../costs-0.6.0.md#the-upgrade), which restarts every box at once, timed out (N19).

**What is known.** N34 does not repeat on a machine that runs nothing else: [deaths, a pause, outages, a lost site and a lone survivor](../costs-0.6.1.md) kept every promise there.
Those 600 boxes take nearly half of its 32 cores at rest, and over two minutes to start. So the machine explains much of N14 and N19. [Stand-ins added to it](../short-of-cpu.md).

The storm never ended because [the store was buried under handshakes](N14-slow-store-is-buried-under-handshakes.md). With that fixed, an eighth of it on four cores seals no live box, keeps both deadlines, and is served again once its starts are over.

**Open.** Those starts outlast the drill, so it [still fails](../under-strain.md#a-store-that-is-short-of-cpu). It has no test of its own, since it takes a whole machine. The known issues list it with [K27](K27-boxes-short-of-cpu.md).
