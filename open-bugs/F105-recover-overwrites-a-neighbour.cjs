// One cluster is at a bucket's root, and an earlier release has made another under the prefix `beats`. The first is recovered.
// Right: the second's objects are unchanged. CONTROL=1: its prefix is `other`.
const { CONTROL, backUp, putBack, reproduce, run, s3, sites } = require("./lib/recovery-helper.cjs");

reproduce(async (fleet) => {
  await fleet.open(sites(1));
  const prefix = CONTROL ? "other/" : "beats/";
  const neighbour = new Map([...(await backUp(fleet))].map(([key, body]) => [prefix + key, body]));
  await putBack(fleet, neighbour);
  await run(fleet, ["recover"]);
  const changed = [];
  for (const [key, body] of neighbour) if (!body.equals((await s3(fleet, "GET", key)).body)) changed.push(key);
  return { right: !changed.length, figure: `recover overwrote ${changed.join(" and ") || "nothing"}` };
});
