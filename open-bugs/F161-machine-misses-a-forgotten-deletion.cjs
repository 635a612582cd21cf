// An app has run on a machine that keeps no record of it, as under 0.4.0. Another machine carries out its deletion, the catalog is collected, and the name is added again.
// Right: on the first machine the new app has another user. CONTROL=1: no collection.
const { CONTROL, must, reproduce, sharedFolder, sites } = require("./lib/apps-helper.cjs");

reproduce(async (fleet) => {
  if (process.getuid() !== 0) throw new Error("set-up failed: this needs root");
  const [host, other] = sites(2);
  await fleet.open([host, other]);
  sharedFolder(fleet);
  const app = fleet.app(
    `require('http').createServer((_, reply) => reply.end('' + process.getuid())).listen(process.env.PORT, '127.0.0.1');`,
  );
  const edge = await fleet.edge();
  const onMachine = async (name, records, work) => {
    const box = await fleet.box(name, {
      flags: [...app, "--app-user-dir", `${fleet.dir}/${records}`],
    });
    await must(`${name} serves`, 120, async () => (await edge.lookUp(other))?.box === name);
    const result = await work();
    await fleet.signal(box, "SIGTERM");
    return result;
  };
  const user = async () => {
    let reply;
    await must("the app answers", 120, async () => (reply = await edge.get(host)).ok);
    return reply.text;
  };
  const first = await onMachine("box-1", "none-kept", user);
  await onMachine("box-2", "users-2", async () => {
    await fleet.order("apps", "delete", host);
    if (!CONTROL) await fleet.order("hosts", "collect");
    await fleet.order("hosts", "add", host);
  });
  const next = await onMachine("box-1", "users-1", user);
  return {
    right: next !== first,
    figure: `the deleted app was user ${first}, and the next is ${next}`,
  };
});
