// A site with one edge and one box loses its uplink, while its visitors still reach it. The other site and the bucket are well, and a hostname is added.
// Right: within 60 s that edge turns unready, and stops saying 404 for the hostname that exists. CONTROL=1: it still reaches the other site's box.
const { CONTROL, Site, call, must, now, reproduce, sleep, tally, until } = require("./lib/witness-helper.cjs");

const ADDED = "added.example.test";

reproduce(async (fleet) => {
  const site = await new Site(fleet).open({ boxes: 2, edges: 2, hostnames: 4 });
  const [sound, cut] = site.edges,
    began = now();
  site.fault = ({ name }) => ([cut.name, site.boxes[1].name].includes(name) ? "stall" : undefined);
  if (!CONTROL) site.path(cut, site.boxes[0]).stall();
  await fleet.order("hosts", "add", ADDED);
  await must("the other edge serves the new hostname", 30, async () => (await sound.get(ADDED)).ok);
  const stop = site.reads(0.5, { edges: () => [cut] });
  let ready, added;
  const right = await until(
    began + 60 - now(),
    async () => {
      [ready, added] = await Promise.all([call(cut.admin, { path: "/readyz" }), cut.get(ADDED, { timeout: 2 })]);
      return !ready.ok && added.status !== 404;
    },
    1,
  );
  const took = now() - began;
  console.log(
    `${cut.name}: /readyz ${ready.outcome}; the new hostname ${added.outcome}; other requests ${tally(await stop())}; status exits ${(await fleet.command("status")).code}`,
  );
  return {
    right,
    figure: `the edge was ready, and said 404 for a hostname that exists, for ${took.toFixed(0)} s${right ? "" : ", and still does"}`,
  };
});
