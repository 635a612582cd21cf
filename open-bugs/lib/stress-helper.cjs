// Small additions to helper.cjs: a process's figures, a node's metrics, and a bulk import.
const fs = require("node:fs");
const { call } = require("./helper.cjs");

/** Resident MB, threads and descriptors; undefined once the process is gone. */
function usage(node) {
  try {
    const status = fs.readFileSync(`/proc/${node.pid}/status`, "utf8");
    return {
      mb: Math.round(/VmRSS:\s*(\d+)/.exec(status)[1] / 1024),
      threads: +/Threads:\s*(\d+)/.exec(status)[1],
      fds: fs.readdirSync(`/proc/${node.pid}/fd`).length,
    };
  } catch {
    return undefined;
  }
}

async function metric(node, name) {
  const line = (await call(node.admin, { path: "/metrics", timeout: 5 })).text
    .split("\n")
    .find((each) => each.startsWith(`${name} `));
  return line && Number(line.split(" ").pop());
}

async function importHosts(fleet, rows) {
  fs.writeFileSync(`${fleet.dir}/hosts.csv`, `${rows.join("\n")}\n`);
  await fleet.order("hosts", "import", `${fleet.dir}/hosts.csv`);
}

/** Runs `job(item)` for every item, `width` at a time. */
async function pool(items, width, job) {
  const results = [];
  let next = 0;
  await Promise.all(
    Array.from({ length: width }, async () => {
      while (next < items.length) {
        const i = next++;
        results[i] = await job(items[i], i);
      }
    }),
  );
  return results;
}

/** Notes the node's exit in `node.ended`. */
const watch = (node) => {
  node.exited.then((code) => (node.ended = `exit ${code}`));
  return node;
};

module.exports = { importHosts, metric, pool, usage, watch };
