// A root agent on loopback is given a program in a folder that only root may enter.
// Right: the box refuses to start, or the app does not run as root. CONTROL=1 opens the folder.
const { CONTROL, must, reproduce, sharedFolder, sites } = require("./lib/apps-helper.cjs");

reproduce(async (fleet) => {
  if (process.getuid() !== 0) throw new Error("set-up failed: this needs root");
  await fleet.open(sites(1));
  if (CONTROL) sharedFolder(fleet);
  const flags = fleet.app(
    `require('http').createServer((_, reply) => reply.end('' + process.getuid())).listen(process.env.PORT, '127.0.0.1');`,
  );
  const box = await fleet.box("box-1", { flags }),
    edge = await fleet.edge();
  let code, reply;
  box.exited.then((status) => (code = status));
  await must("the app answers", 120, async () => code === 2 || (reply = await edge.get(fleet.hostnames[0])).ok);
  return code === 2
    ? { right: true, figure: "the box refused to start" }
    : { right: reply.text !== "0", figure: `the app runs as user ${reply.text}` };
});
