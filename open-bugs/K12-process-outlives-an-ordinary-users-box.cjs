// An agent that is not root has no cgroup. A process of its app lowers its limit on file locks, and then agent and guard are both killed.
// Right: that process ends. CONTROL=1: it leaves the limit alone.
const fs = require("node:fs");
const {
  CONTROL,
  birth,
  endLater,
  lines,
  must,
  reproduce,
  sharedFolder,
  sites,
  until,
} = require("./lib/apps-helper.cjs");

reproduce(async (fleet) => {
  if (process.getuid() !== 0) throw new Error("set-up failed: this needs root");
  await fleet.open(sites(1));
  const notes = sharedFolder(fleet);
  sharedFolder(fleet, "box-1");
  const app = fleet.app(`#!/bin/sh
cd ${notes}
echo $PPID >guard
(until [ -e go ]; do sleep 0.05; done; exec ${CONTROL ? "" : "prlimit --locks=9:9"} setsid sh -c 'echo $$ >worker; exec sleep 600') &
exec /usr/bin/python3 -m http.server --bind 127.0.0.1 "$PORT"
`);
  // It may read every file, since the checkout may be root's alone.
  const asNobody =
    "setpriv --reuid=54322 --regid=54322 --clear-groups --inh-caps=+dac_read_search --ambient-caps=+dac_read_search";
  const box = await fleet.boxUnder("box-1", asNobody, {
      flags: [...app, "--allow-shared-user", "--allow-late-freeze"],
    }),
    edge = await fleet.edge();
  await must("the app answers", 120, async () => (await edge.get(fleet.hostnames[0])).ok);
  const both = [box.pid, Number(lines(`${notes}/guard`)[0])];
  both.forEach((pid) => process.kill(pid, "SIGSTOP"));
  fs.writeFileSync(`${notes}/go`, "");
  await must("the worker starts", 60, () => lines(`${notes}/worker`).length);
  const worker = Number(lines(`${notes}/worker`)[0]);
  endLater(worker);
  both.forEach((pid) => process.kill(pid, "SIGKILL"));
  const ended = await until(10, () => !birth(worker));
  return {
    right: ended,
    figure: `the worker ${ended ? "was killed" : "runs on"}`,
  };
});
