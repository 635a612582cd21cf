// The disk is lost. As the manual says, the operator runs `recover` and adds the hostnames again, here in another order. The backup of apps/ turns up, is put back, and `recover` is run again (F150).
// It reports that shop.example.test has state outside its slot. Later shop.example.test is deleted, removed hostnames are collected, and `recover` is run for a lost roster. A new customer then gets an app named shop.example.test.
// Promise O10: `apps delete` removes the state, and nobody inherits it. Right: the new customer starts at 0. CONTROL=1 adds the hostnames in their first order.
const { CONTROL, answer, backUp, putBack, reproduce, run, s3, served, wipe } = require("./lib/recovery-helper.cjs");
reproduce(async (fleet) => {
  const host = "shop.example.test",
    other = "other.example.test";
  await fleet.open([host]);
  await fleet.order("hosts", "add", other);
  await fleet.box("a");
  const edge = await fleet.edge();
  await served(edge, [host, other]);
  for (let i = 0; i < 7; i++) await edge.get(host, { method: "POST" });
  const copy = await backUp(fleet, { prefix: "apps/" });
  await wipe(fleet);
  await run(fleet, ["recover", "--none-cut-off"]);
  for (const name of CONTROL ? [host, other] : [other, host]) await fleet.order("hosts", "add", name);
  await served(edge, [host, other]);
  for (const key of copy.keys()) await s3(fleet, "DELETE", key);
  await putBack(fleet, copy);
  await run(fleet, ["recover"]);
  await served(edge, [other]);
  await run(fleet, ["apps", "delete", host]);
  await run(fleet, ["hosts", "collect"]);
  await s3(fleet, "DELETE", "roster");
  await run(fleet, ["recover"]);
  await run(fleet, ["hosts", "add", host, "--app", host]);
  await served(edge, [host]);
  const { count } = answer(await edge.get(host));
  return { right: count === 0, figure: `the new customer starts with a count of ${count}` };
});
