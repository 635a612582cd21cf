// A driver keeps every limit: it is the shipped one, but its `freeze` takes 0.9 s. Its box loses the bucket, and the guard stalls as it
// makes that call. Right: the app is frozen within the second that the call is allowed. CONTROL=1: the guard does not stall.
const fs = require("node:fs");
const {
  CONTROL,
  cuttable,
  endLater,
  example,
  lines,
  must,
  program,
  reproduce,
  sharedFolder,
  sites,
  sleep,
} = require("./lib/apps-helper.cjs");

const APP = `#!/usr/bin/python3
import http.server, os, threading, time
ticks = open(os.environ["NOTES"] + "/" + os.environ["LAMPLIGHTER_BOX"], "a", buffering=1)
def tick():
    while True: print(os.getpid(), time.time(), file=ticks); time.sleep(0.01)
threading.Thread(target=tick, daemon=True).start()
http.server.HTTPServer(("127.0.0.1", int(os.environ["PORT"])), http.server.SimpleHTTPRequestHandler).serve_forever()
`;

reproduce(async (fleet) => {
  await fleet.open(sites(1), { settings: ["rebalance=off"] });
  const notes = sharedFolder(fleet),
    way = await cuttable(fleet),
    [host] = fleet.hostnames;
  const driver = program(
    fleet,
    "driver.sh",
    `#!/bin/sh
if [ "$1" = freeze ]; then
  if [ ! -e ${notes}/due ]; then
    date +%s.%N >${notes}/due
    ${CONTROL ? ":" : `kill -STOP "$(cat ${notes}/guard)"; exit`}
  fi
  sleep 0.8
fi
exec ${example(fleet, "counter-app")}/driver.py "$1"
`,
  );
  const variables = [
    `DRIVER_DIR=${fleet.dir}/driver`,
    `DRIVER_PROGRAM=${program(fleet, "app", APP)}`,
    `NOTES=${notes}`,
    "PATH=/usr/bin:/bin",
  ];
  const flags = ["--app-driver", driver, ...variables.flatMap((entry) => ["--app-env", entry])];
  const column = (box, i) => lines(`${notes}/${box}`).map((line) => Number(line.split(" ")[i]));
  const edge = await fleet.edge(),
    first = await fleet.box("box-1", { flags, store: way.port });
  const begins = async (box) => {
    await must(
      `the app starts on ${box}`,
      120,
      async () => (await edge.get(host, { timeout: 5 })) && column(box, 0).length,
    );
    endLater(column(box, 0)[0]);
  };
  await begins("box-1");
  const guard = fs
    .readdirSync(`/proc/${first.pid}/task`)
    .flatMap((task) => lines(`/proc/${first.pid}/task/${task}/children`))
    .join("")
    .trim();
  fs.writeFileSync(`${notes}/guard`, guard);
  endLater(+guard);
  const heir = await fleet.box("box-2", { flags });
  await must("the heir joins", 60, () => fleet.incarnation(edge, heir));
  way.cut = true;
  await begins("box-2");
  await sleep(3);
  const last = column("box-1", 1).at(-1),
    took = last - Number(lines(`${notes}/due`)[0]);
  return {
    right: took < 1.1,
    figure: `the app ran until ${took.toFixed(2)} s after its freeze was due, and ${(column("box-2", 1)[0] - last).toFixed(2)} s before its next copy`,
  };
});
