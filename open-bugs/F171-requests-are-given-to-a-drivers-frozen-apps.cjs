// A two-core box runs 48 apps under the shipped driver, under steady POSTs, and alone loses the bucket. Its guard freezes the apps seconds before
// the agent stops admitting requests.
// Right: at most half a second's worth of requests fail. CONTROL=1: the same apps under --app-command.
const {
  CONTROL,
  cores,
  cuttable,
  driven,
  failures,
  must,
  now,
  reproduce,
  sites,
  sleep,
  slowest,
  tally,
  traffic,
  wake,
} = require("./lib/driver-helper.cjs");
const N = 48,
  P = 14000,
  GAP = 0.02;
reproduce(async (fleet) => {
  await fleet.open(sites(N), { settings: ["rebalance=off", ...(process.env.SETTINGS?.split(" ") ?? [])] });
  const apps = driven(fleet),
    flags = CONTROL ? apps.commandFlags : apps.flags,
    way = await cuttable(fleet),
    hosts = fleet.hostnames;
  const box = await fleet.boxWithPorts("box-1", `${P}-${P + 199}`, { flags, store: way.port, cpus: cores(2) }),
    edge = await fleet.edge();
  await fleet.settle(edge);
  const heir = await fleet.boxWithPorts("box-2", `${P + 200}-${P + 399}`, { flags });
  await wake(edge, hosts);
  await must("the heir joins", 60, () => fleet.incarnation(edge, heir));
  await sleep(5);
  const stop = traffic(GAP, (i) => edge.get(hosts[i % N], { method: process.env.METHOD ?? "POST" }));
  await sleep(1);
  const cutAt = now();
  way.cut = true;
  await must("box-2 serves", 70, async () => (await edge.lookUp(hosts[0]))?.box === "box-2");
  await sleep(3);
  const results = await stop(),
    bad = failures(results);
  console.log(
    box
      .log()
      .split("\n")
      .filter((l) => /froze|lapsed/.test(l))
      .slice(0, 3)
      .join("\n"),
  );
  if (bad.length)
    console.log(
      `those that failed were sent ${(bad[0].began - cutAt).toFixed(1)} to ${(bad.at(-1).began - cutAt).toFixed(1)} s after the cut, and took up to ${slowest(bad).toFixed(1)} s: ${bad[0].text.trim()}`,
    );
  return {
    right: bad.length * GAP <= 0.5,
    figure: `${tally(results)}: ${(bad.length * GAP).toFixed(1)} s of the box's traffic failed`,
  };
});
