// An app feeds WebSockets 1,000-byte messages at up to 4 MB/s, and heeds back-pressure. Ten clients read steadily at 1 MB/s. The app is moved with `apps move`.
// docs/apps.md, planned moves: a WebSocket "gets close code 1012. The app gets 1001". Right: all ten do.
// CONTROL=1: the app sends 0.5 MB/s, so nobody is behind.
const fs = require("node:fs");
const {
  CONTROL,
  lines,
  must,
  program,
  reproduce,
  sharedFolder,
  sites,
  sleep,
  tally,
} = require("./lib/driver-helper.cjs");
const { APP, connect } = require("./lib/ws-helper.cjs");
reproduce(async (fleet) => {
  await fleet.open(sites(1), { settings: ["rebalance=off"] });
  const notes = sharedFolder(fleet),
    flags = ["--app-command", program(fleet, "app", APP), "--app-env", `NOTES=${notes}`],
    [host] = fleet.hostnames;
  const edge = await fleet.edge(),
    boxes = [await fleet.box("box-1", { flags }), await fleet.box("box-2", { flags })];
  for (const b of boxes) await must("a box joins", 60, () => fleet.incarnation(edge, b));
  await must("the app serves", 60, async () => (await edge.get(host)).ok);
  const clients = Array.from({ length: 10 }, () =>
    connect(edge.port, host, `/feed?size=1000&rate=${CONTROL ? 5e5 : 4e6}&id=a`, { reads: 1e6 }),
  );
  await sleep(10);
  await fleet.order("apps", "move", host, "--to", (await edge.lookUp(host)).box === "box-1" ? "box-2" : "box-1");
  const codes = (await Promise.all(clients.map((c) => c.ended))).map((outcome) => ({ outcome }));
  const apps = fs
    .readdirSync(notes)
    .flatMap((f) => lines(`${notes}/${f}`))
    .map((l) => ({ outcome: +l.split(" ")[1] }));
  return {
    right: codes.every((c) => c.outcome === 1012) && apps.every((c) => c.outcome === 1001),
    figure: `the clients got ${tally(codes)}; the app got ${tally(apps)}`,
  };
});
