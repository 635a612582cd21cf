# A box whose agent is the bottleneck refuses late (open)

**Found by** the simulator, once it charged for requests and connections.

**How it shows.** Twenty cheap apps on one core are offered twice what the box can serve. It serves 82% of its peak at first and 71% a minute later, and makes over half of the refusals itself.
On real processes, Node apps did not show it. The demo app, which answers inside the agent, did in part: `bench/overload/run 20 demo` refused nothing, and answers took up to 3 s.

**Cause.** An edge learns of overload from a box's refusal, which comes when the box's places are taken. Requests that wait at the edge for a connection, or for the agent to read them, take no place.
By the first refusal thousands wait there, and the edge's [ceiling](../waiting-at-the-edge.md) counts them as if the box had room for them.

**Tried.** A ceiling that rises half as fast, and one that falls further after a slow refusal. Both spared the box some refusals, and neither served more. Counting only the requests that have been sent was not tried.

**Test.** `WaitingCostsNothingTest.evenIfItIsTheAgentThatIsShort` is expected to fail.
