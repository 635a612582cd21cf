// The bucket is backed up object by object, as any sync tool does, while an edge takes 20 new hostnames a second. The copy is restored,
// and `recover` is run. The copy's head names some pages that are newer than its listing, but it holds the earlier versions of most.
// Right: no hostname that was added long before the backup, and whose row is in the copy, is lost; and after the runbook's import no
// app without hostnames has lost the guard on its name. CONTROL=1 makes no changes while the backup runs.
const fs = require("node:fs"),
  zlib = require("node:zlib");
const {
  CONTROL,
  backUp,
  call,
  putBack,
  reproduce,
  run,
  sites,
  sleep,
  traffic,
  wipe,
} = require("./lib/recovery-helper.cjs");

reproduce(async (fleet) => {
  const must = async (args) => {
    const result = await run(fleet, args, { quiet: true });
    if (result.code) throw new Error(`set-up failed: ${result.text}`);
    return result;
  };
  const file = (name, text) => {
    fs.writeFileSync(`${fleet.dir}/${name}`, text);
    return `${fleet.dir}/${name}`;
  };
  const all = sites(42000),
    old = all.slice(0, 40000),
    dormant = all.slice(40000),
    token = "dummy-admin-token-for-the-test";
  await fleet.startStore();
  await must(["init", "--slots", "512"]);
  await must(["hosts", "import", file("all.csv", all.join("\n"))]);
  await must(["hosts", "remove", ...dormant]); // Former customers. Their apps keep their names, and their data outside the bucket.
  const edge = await fleet.edge("edge-1", { flags: ["--admin-token", token] });
  await sleep(5);
  const stop = traffic(0.05, (i) =>
    call(edge.admin, {
      method: "PUT",
      path: `/v1/hostnames/new-${i}.example.test`,
      headers: { authorization: `Bearer ${token}` },
    }),
  );
  await sleep(35); // Until the head's log is in its steady state.
  if (CONTROL) await stop();
  const copy = await backUp(fleet, { before: () => sleep(0.008) }); // About 100 objects a second: 10 s in all.
  await stop();
  const exported = file("export.csv", (await must(["hosts", "export"])).out);
  await fleet.signal(edge, "SIGKILL");

  await wipe(fleet);
  await putBack(fleet, copy);
  const said = await run(fleet, ["recover"]);
  if (said.code) throw new Error("set-up failed: recover");
  const names = (text) => new Set(text.split("\n").map((line) => line.split(/[ ,]/)[0]));
  const kept = names((await must(["hosts", "export"])).out);
  const inCopy = names(
    [...copy]
      .filter(([key]) => key.startsWith("catalog/pages/"))
      .map(([, body]) => zlib.gunzipSync(body))
      .join("\n"),
  );
  const lost = old.filter((name) => !kept.has(name)),
    needless = lost.filter((name) => inCopy.has(name));
  await must(["hosts", "import", exported]);
  // `hosts remove` names each hostname that has no row, and then changes nothing. Those that have one are removed already.
  const guess = /there is no hostname (\S+)/.exec(
    (await run(fleet, ["hosts", "remove", ...dormant], { quiet: true })).text,
  )?.[1];
  const inherited = guess && (await run(fleet, ["hosts", "add", guess])).code === 0;
  return {
    right: !needless.length && !inherited,
    figure: `${lost.length} of 40,000 old hostnames lost, ${needless.length} of them readable in the copy; a new customer ${inherited ? `got the former customer's app ${guess}` : "got no former app"}`,
  };
});
