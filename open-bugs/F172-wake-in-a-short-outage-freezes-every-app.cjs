// A two-core box runs 16 apps under the shipped driver. The bucket is away for 4.5 s, and one more app is asked for as that begins.
// Right: the guard freezes nothing, and no request to the 16 takes 0.5 s.
// CONTROL=1: the 17th app is woken 6 s before the outage.
const {
  CONTROL,
  cores,
  count,
  driven,
  reproduce,
  sites,
  sleep,
  slowest,
  tally,
  traffic,
  wake,
  until,
} = require("./lib/driver-helper.cjs");
reproduce(async (fleet) => {
  await fleet.open(sites(17), { settings: ["rebalance=off"] });
  let cut = false,
    lastBeat = 0;
  const store = await fleet.front((r) => {
    if (cut) return [503, "ServiceUnavailable"];
    if (r.method === "PUT" && r.url.includes("/beats/")) lastBeat = Date.now();
  });
  const { flags } = driven(fleet),
    hosts = fleet.hostnames.slice(0, 16),
    extra = fleet.hostnames[16];
  const [box, edge] = [
    await fleet.box("box-1", { flags, store, cpus: cores(2) }),
    await fleet.edge("edge-1", { store }),
  ];
  await fleet.settle(edge);
  await wake(edge, CONTROL ? fleet.hostnames : hosts);
  await sleep(6);
  const stop = traffic(0.02, (i) => edge.get(hosts[i % 16]));
  await until(10, () => Date.now() - lastBeat > 1200, 0.01); // Late in a period of about 1.8 s.
  cut = true;
  const woken = edge.get(extra);
  await sleep(4.5);
  cut = false;
  await sleep(4);
  const results = await stop(),
    froze = count(box.log(), /guard froze/),
    slow = results.filter((r) => r.took > 0.5).length;
  return {
    right: !froze && !slow,
    figure: `freezes: ${froze}; ${tally(results)}; ${slow} took over 0.5 s, the slowest ${slowest(results).toFixed(2)} s; the 17th: ${(await woken).outcome}`,
  };
});
