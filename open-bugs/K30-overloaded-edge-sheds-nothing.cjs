// An edge gets a few percent of a core (nice 15 beside a busy loop). One app gets 1,000 requests a second for 25 s, over up to 1,500 kept-alive
// connections, and a bystander gets five a second, from visitors who wait 3 s.
// Right: nine in ten of the bystander's requests are answered or refused in time. CONTROL=1: the first app gets 10 a second.
const { spawn } = require("node:child_process");
const fs = require("node:fs");
const http = require("node:http");
const os = require("node:os");
const { must, reproduce, sites, sleep, spareCore, tally, traffic } = require("./lib/helper.cjs");
const { pool } = require("./lib/stress-helper.cjs");

reproduce(async (fleet) => {
  const cpus = spareCore(),
    agent = new http.Agent({ keepAlive: true, maxSockets: 1500, maxFreeSockets: 1500 });
  await fleet.open(sites(2));
  await fleet.box("box-1");
  const edge = await fleet.edge(),
    [hot, quiet] = fleet.hostnames;
  await fleet.settle(edge);
  await must("the apps answer", 30, async () => (await edge.get(quiet)).ok);
  await pool(Array.from({ length: 8000 }), 8, () => edge.get(hot, { agent }));
  await new Promise((done) =>
    spawn("taskset", ["-a", "-p", "-c", cpus, `${edge.pid}`], { stdio: "ignore" }).on("exit", done),
  );
  const loop = spawn("taskset", ["-c", cpus, "sh", "-c", "while :; do :; done"], { stdio: "ignore" });
  process.on("exit", () => loop.kill("SIGKILL"));
  for (const thread of fs.readdirSync(`/proc/${edge.pid}/task`))
    try {
      os.setPriority(+thread, 15);
    } catch {
      /* It has ended. */
    }
  const stops = [
    traffic(process.env.CONTROL ? 1 : 0.01, () =>
      Promise.all(Array.from({ length: 10 }, () => edge.get(hot, { agent, timeout: 10 }))),
    ),
    traffic(0.2, () => edge.get(quiet, { timeout: 3 })),
  ];
  await sleep(25);
  const [load, others] = await Promise.all(stops.map((stop) => stop())),
    late = others.filter((reply) => !reply.status).length;
  return {
    right: late <= others.length / 10,
    figure: `the hot app: ${tally(load.flat())}; the bystander: ${tally(others)}`,
  };
});
