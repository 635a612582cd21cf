// A small app that notes when it runs and what it is asked, under the shipped driver.
const fs = require("node:fs"),
  os = require("node:os");
const h = require("./apps-helper.cjs");
const APP = `#!/usr/bin/python3 -S
import os, select, socket, time
at = os.environ["NOTES"] + "/" + os.environ["LAMPLIGHTER_APP"] + "@" + os.environ["LAMPLIGHTER_BOX"]
s, f = socket.create_server(("127.0.0.1", int(os.environ["PORT"])), backlog=128), open(at, "a", 1)
while True:
    f.write(f"{time.time()} {os.getpid()}\\n")
    if select.select([s], [], [], 0.1)[0]:
        try:
            c, _ = s.accept()
            if c.recv(9999):
                text = os.environ["LAMPLIGHTER_BOX"] + f" {os.getpid()}"; c.sendall(f"HTTP/1.0 200 OK\\r\\nContent-Length: {len(text)}\\r\\n\\r\\n{text}".encode())
            c.close()
        except OSError: pass
`;
/** `before` is shell text that runs ahead of each call of the shipped driver. */
function driven(fleet, before) {
  const notes = h.sharedFolder(fleet, "notes"),
    app = h.program(fleet, "app", APP),
    shipped = `${h.example(fleet, "counter-app")}/driver.py`;
  const driver = before ? h.program(fleet, "driver.sh", `#!/bin/sh\n${before}\nexec ${shipped} "$1"\n`) : shipped;
  const env = [
    `DRIVER_DIR=${fleet.dir}/driver`,
    `DRIVER_PROGRAM=${app}`,
    `NOTES=${notes}`,
    "PATH=/usr/bin:/bin",
  ].flatMap((e) => ["--app-env", e]);
  const rows = (host, box) => h.lines(`${notes}/${host}@${box}`).map((l) => l.split(" ").map(Number));
  const adopt = () => {
    for (const f of fs.readdirSync(notes))
      for (const pid of new Set(h.lines(`${notes}/${f}`).map((l) => +l.split(" ")[1])))
        try {
          if (fs.readFileSync(`/proc/${pid}/cmdline`, "utf8").includes(fleet.dir)) h.endLater(pid);
        } catch {}
  };
  setInterval(adopt, 2000);
  const close = fleet.close.bind(fleet);
  fleet.close = () => {
    adopt();
    return close();
  };
  return {
    notes,
    rows,
    flags: ["--app-driver", driver, ...env],
    commandFlags: ["--app-command", app, "--app-user-dir", `${fleet.dir}/users`, ...env],
  };
}
/** That many cores for taskset, or CPUS. */
const cores = (n) => {
  const first = process.pid % Math.max(1, os.availableParallelism() - n);
  return process.env.CPUS ?? `${first}-${first + n - 1}`;
};
async function wake(edge, hosts) {
  for (let i = 0; i < hosts.length; i += 8)
    await Promise.all(
      hosts.slice(i, i + 8).map((host) => h.must(`${host} wakes`, 60, async () => (await edge.get(host)).ok)),
    );
}
const guardOf = (box) =>
  +fs
    .readdirSync(`/proc/${box.pid}/task`)
    .flatMap((t) => h.lines(`/proc/${box.pid}/task/${t}/children`))
    .join(" ")
    .trim()
    .split(" ")[0];
module.exports = { ...h, driven, cores, wake, guardOf };
