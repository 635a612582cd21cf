// An app keeps a private file on its box, and is deleted. Another customer adds the same hostname.
// Right: the new app cannot read that file. CONTROL=1: the new customer has another hostname.
const { CONTROL, must, reproduce, sharedFolder, sites } = require("./lib/apps-helper.cjs");

reproduce(async (fleet) => {
  if (process.getuid() !== 0) throw new Error("set-up failed: this needs root");
  const [first, other] = sites(2),
    file = `${sharedFolder(fleet)}/private`;
  await fleet.open([first]);
  await fleet.box("box-1", {
    flags: fleet.app(`const fs = require('fs');
require('http').createServer((request, reply) => {
  if (request.method === 'POST') fs.writeFileSync('${file}', 'secret', { mode: 0o600 });
  fs.readFile('${file}', (error, text) => reply.end(error ? error.code : text));
}).listen(process.env.PORT, '127.0.0.1');`),
  });
  const edge = await fleet.edge(),
    second = CONTROL ? other : first;
  await must(
    "the first app saves its file",
    120,
    async () => (await edge.get(first, { method: "POST" })).text === "secret",
  );
  await fleet.order("apps", "delete", first);
  await fleet.order("hosts", "add", second);
  let reply;
  await must("the second app answers", 120, async () => (reply = await edge.get(second)).ok);
  return { right: reply.text !== "secret", figure: `the new customer's app reads "${reply.text}"` };
});
