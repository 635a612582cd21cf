// A control panel that knows the API only by the client that was generated from its document, into ./client.
// It makes every call, on a fleet of the boxes a and b, kills a, and prints each answer as a line of JSON.
// Its arguments are the edge's URL and a's process id.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { Configuration, DefaultApi, ResponseError } from "./client/index";

async function recorded(url: RequestInfo | URL, init?: RequestInit): Promise<Response> {
  const response = await fetch(url, init);
  const isJson = response.headers.get("content-type") === "application/json";
  const body = isJson ? await response.clone().json() : null;
  const path = new URL(url.toString()).pathname;
  console.log(JSON.stringify({ method: init?.method, path, status: response.status, body }));
  return response;
}

function client(accessToken: string): DefaultApi {
  return new DefaultApi(new Configuration({ basePath: process.argv[2], accessToken, fetchApi: recorded }));
}

function refused(status: number, call: Promise<unknown>): Promise<void> {
  return assert.rejects(call, (error) => error instanceof ResponseError && error.response.status === status);
}

async function until(holds: () => Promise<boolean>): Promise<void> {
  if (!(await holds())) {
    await sleep(300);
    await until(holds);
  }
}

const [reader, panel, operator] = [client("reader"), client("panel"), client("operator")];
const app = "shop";
const hostname = "shop.test";

async function defineAndDeploy(): Promise<void> {
  await refused(403, reader.createApp({ newApp: { app } }));
  await refused(400, panel.createApp({ newApp: { app, definition: { memory: "lots" } } }));
  await refused(404, reader.getApp({ app }));
  const { id } = await panel.createApp({ newApp: { app, definition: { "env.A": "1", "secret.B": "hunter2" } } });
  await refused(409, panel.createApp({ newApp: { app } }));
  await panel.addHostname({ hostname, wait: "1m", addHostnameRequest: { app } });
  assert.equal((await reader.getRoute({ hostname })).appId, id);

  assert.equal((await panel.deployApp({ app, requestBody: { "env.A": "2" } })).version, 2);
  await panel.deployApp({ app, requestBody: { "env.A": "3" } });
  await refused(422, panel.deployApp({ app, requestBody: { "env.PROBE_CRASH": "1" } }));
  assert.equal((await reader.getApp({ app })).failedDeploy?.version, 4);
  const { entries, cursor } = await reader.readLogs({ app, last: 1, version: 4 });
  assert.deepEqual([entries[0].kind, entries[0].version], ["end", 4]);
  await reader.readLogs({ app, since: cursor, wait: "100ms" });
  const { definition } = await panel.rollBackApp({ app });
  assert.equal(definition["env.A"], "2");
  await refused(400, panel.setApp({ app, requestBody: definition }));
  assert.deepEqual(Object.keys((await panel.setApp({ app, requestBody: { "env.A": null } })).definition), ["secret.B"]);
  await panel.restartApp({ app });
  await refused(403, reader.suspendApp({ app }));
  assert.equal((await panel.suspendApp({ app, idempotencyKey: "unpaid" })).suspended, true);
  await refused(409, panel.deployApp({ app, requestBody: {} }));
  assert.equal((await reader.getApp({ app })).suspended, true);
  assert.equal((await panel.resumeApp({ app })).suspended, false);
  assert.equal((await panel.suspendApp({ app, idempotencyKey: "unpaid" })).suspended, false);
  assert.deepEqual((await panel.confirmLost({ app })).confirmedApps, []);
}

async function repeatAndComeLate(): Promise<void> {
  const signUp = { newApp: { app: "late" }, idempotencyKey: "sign-up 1" };
  const { id } = await panel.createApp(signUp);
  assert.equal((await panel.createApp(signUp)).id, id);
  const late = { hostname: "late.test" };
  await refused(409, panel.addHostname({ hostname, addHostnameRequest: { app: "ltae", replace: true } }));
  await panel.addHostname({ ...late, addHostnameRequest: { app: "late", appId: id } });

  const { etag } = await reader.getHostname(late);
  const removal = { ...late, ifMatch: `"${etag}"`, idempotencyKey: "removal 1" };
  await panel.removeHostname(removal);
  await panel.addHostname({ ...late, addHostnameRequest: { app: "late" } });
  await panel.removeHostname(removal);
  await refused(412, panel.removeHostname({ ...late, ifMatch: etag }));

  const seen = await reader.getAppRaw({ app: "late" });
  const stale = { app: "late", ifMatch: seen.raw.headers.get("etag") ?? "" };
  assert.deepEqual((await seen.value()).hostnames, ["late.test"]);
  await panel.setApp({ ...stale, requestBody: { "env.A": "1" } });
  await refused(412, panel.setApp({ ...stale, requestBody: { "env.A": "2" } }));
  await refused(412, panel.deleteApp(stale));
  await panel.deleteApp({ app: "late", ifMatch: id });

  const ifMatch = (await reader.getCluster()).etag ?? "";
  const setting = { requestBody: { "retry-reads": "on" }, ifMatch, idempotencyKey: "setting 1" };
  await operator.setCluster(setting);
  await operator.setCluster({ requestBody: { "retry-reads": "off" } });
  await operator.setCluster(setting);
  assert.equal((await reader.getCluster()).settings.retryReads, "off");
  await refused(412, operator.drain({ target: { boxes: ["a"] }, ifMatch }));
}

async function lookAfterAVolume(): Promise<void> {
  const kept = { app: "kept" };
  await refused(404, reader.showVolume({ app }));
  await panel.createApp({ newApp: { ...kept, definition: { volume: "/data", pools: "later" } } });
  await refused(403, reader.takeSnapshot(kept));
  await refused(412, panel.takeSnapshot({ ...kept, ifMatch: "abc.1" }));
  const nightly = { ...kept, idempotencyKey: "snapshot 1" };
  const { snapshot } = await panel.takeSnapshot(nightly);
  assert.equal((await panel.takeSnapshot(nightly)).snapshot, snapshot);
  await refused(404, panel.restoreSnapshot({ ...kept, restoreSnapshotRequest: { snapshot: "none" } }));
  const { undoSnapshot } = await panel.restoreSnapshot({ ...kept, restoreSnapshotRequest: { snapshot } });
  const ids = (await reader.showVolume(kept)).snapshots.map(({ id }) => id);
  assert.deepEqual(ids, [snapshot, undoSnapshot]);
  assert.deepEqual((await reader.getApp(kept)).volume?.folders, ["/data"]);

  await refused(403, reader.exportVolume(kept));
  const body = await panel.exportVolume(kept);
  await refused(400, panel.importVolume({ ...kept, body }));
  assert.match((await panel.importVolume({ ...kept, body, allowEmpty: true })).undoSnapshot ?? "", /^undo-/);

  const { orphans } = await reader.listOrphanedVolumes();
  assert.equal(orphans.length, 1);
  const orphan = { id: orphans[0].id };
  await refused(403, panel.deleteOrphanedVolume(orphan));
  await refused(404, operator.deleteOrphanedVolume({ id: (await reader.showVolume(kept)).id ?? "" }));
  await operator.deleteOrphanedVolume(orphan);
  assert.deepEqual((await reader.listOrphanedVolumes()).orphans, []);
  await panel.deleteApp(kept);
}

async function listed(
  list: (page?: string) => Promise<[string[], string | null | undefined]>,
  page?: string,
): Promise<string[]> {
  const [names, next] = await list(page);
  assert.ok(names.length <= 7);
  return [...names, ...(next ? await listed(list, next) : [])].toSorted();
}

async function importAndList(): Promise<void> {
  const names = ["*.wild.test", ...Array.from({ length: 29 }, (_, i) => `site-${i}.test`)];
  const hostnames = names.map((name, i) => ({ hostname: name, app: `app-${i}` }));
  await refused(409, panel.importHostnames({ _import: { hostnames: [...hostnames, { hostname, app: "other" }] } }));
  assert.equal((await panel.importHostnames({ _import: { hostnames, dryRun: true } })).added, 30);
  assert.equal((await panel.importHostnames({ _import: { hostnames } })).added, 30);

  const allHostnames = await listed(async (page) => {
    const answer = await reader.listHostnames({ page, limit: 7 });
    return [answer.hostnames.map((route) => route.hostname), answer.nextPage];
  });
  const allApps = await listed(async (page) => {
    const answer = await reader.listApps({ page, limit: 7 });
    return [answer.apps.map((entry) => entry.app), answer.nextPage];
  });
  assert.deepEqual(allHostnames, [hostname, ...names].toSorted());
  assert.deepEqual(allApps, [app, ...hostnames.map((entry) => entry.app)].toSorted());
  await refused(400, reader.listApps({ page: "2" }));
  assert.equal((await reader.listHostnames({ q: "shop" })).more, false);
}

async function operate(): Promise<void> {
  await until(async () => (await reader.getFleet()).settled);
  await until(async () => (await reader.listBoxes()).boxes.reduce((sum, box) => sum + box.hostnames, 0) === 31);
  await refused(403, panel.drain({ target: { boxes: ["a"] } }));
  await refused(403, panel.setCluster({ requestBody: { rebalance: "off" } }));
  await operator.setCluster({ requestBody: { rebalance: "off", lease: "4s" } });
  assert.equal((await reader.getCluster()).settings.lease, "4s");
  await operator.drain({ target: { boxes: ["a"] } });
  assert.equal((await reader.getHostname({ hostname })).box, "b");
  await operator.evict({ box: "a" });
  assert.equal((await operator.undrain({ target: { boxes: ["a"] } })).wasDrained, true);
  await until(async () => (await reader.listBoxes()).boxes.every((box) => box.state === "serving"));
  assert.equal((await panel.moveApp({ app, to: "a" })).from, "b");

  process.kill(Number(process.argv[3]), "SIGKILL");
  assert.equal((await panel.deployApp({ app, requestBody: { "env.A": "after" } })).served, true);
  assert.equal((await reader.getApp({ app })).box, "b");
  assert.deepEqual((await operator.confirmDown({ box: "a:0123456789abcdef" })).confirmed, []);
  await until(async () => (await reader.topApps()).apps.some((entry) => entry.app === app));
}

async function lookAndLeave(): Promise<void> {
  await Promise.all([reader.isAlive(), reader.isReady(), reader.getMetrics(), reader.getOpenApi()]);
  await Promise.all([reader.listMembers(), reader.getStatusPage(), reader.ask({ domain: hostname })]);
  await (await reader.followChangesRaw()).raw.body?.cancel();
  await panel.removeHostname({ hostname, wait: "1m" });
  await refused(404, reader.getRoute({ hostname }));
  await panel.deleteApp({ app });
  await refused(404, reader.getApp({ app }));
}

defineAndDeploy().then(repeatAndComeLate).then(lookAfterAVolume).then(importAndList).then(operate).then(lookAndLeave);
