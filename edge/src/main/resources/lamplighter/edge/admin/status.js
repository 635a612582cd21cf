// @ts-check
// Everything that the edge reports goes into the page as text, never as markup.

/**
 * @typedef {{box: string, pool: string, state: string, heard: boolean, hostnames: number, address: string, version: string}} Box
 * @typedef {{hostname: string, reason: string, seconds: number}} Dark
 * @typedef {{app: string, box: string, why: string, seconds: number}} Failing
 * @typedef {{box: string, at: string, cause: string}} Departure
 * @typedef {{hostname: string, others: number, from: string, to: string, generation: number, seconds: number}} Move
 * @typedef {{edge: string, pool: string, epoch: number, trouble: string | null, hostnames: number, dark_count: number,
 *   failing_count: number, failing: Failing[], boxes: Box[], dark: Dark[], departures: Departure[], moves: Move[]}} Status
 * @typedef {{hostname: string, app: string, box?: string, generation?: number, refused?: string}} Match
 */

const POLL_MS = 1000;
const TYPING_MS = 200;
const TIMEOUT_MS = 10000;

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const search = /** @type {HTMLInputElement} */ (byId("search"));

/** @param {number} n */
const number = (n) => n.toLocaleString("en");

/** @param {number} n @param {string} one @param {string} many */
const count = (n, one, many) => `${number(n)} ${n === 1 ? one : many}`;

/** @param {number} seconds */
function span(seconds) {
  if (seconds < 120) return `${Math.round(seconds)} s`;
  if (seconds < 7200) return `${Math.round(seconds / 60)} min`;
  return `${Math.round(seconds / 3600)} h`;
}

/** @param {string} tag @param {(Node | string)[]} children */
function element(tag, ...children) {
  const made = document.createElement(tag);
  made.append(...children);
  return made;
}

/**
 * Leaves unchanged text alone, so that a selection survives the next poll.
 * @param {Element} target @param {string} text
 */
function setText(target, text) {
  if (target.textContent !== text) target.textContent = text;
}

/** @param {Element} parent @param {number} wanted @param {() => Element} make */
function resize(parent, wanted, make) {
  for (let n = parent.childElementCount; n > wanted; n--) parent.lastElementChild?.remove();
  for (let n = parent.childElementCount; n < wanted; n++) parent.append(make());
  return [...parent.children];
}

/** @param {string} id @param {string[][]} rows @param {string} note */
function fillTable(id, rows, note) {
  resize(byId(id), rows.length, () => element("tr")).forEach((row, i) =>
    resize(row, rows[i].length, () => element("td")).forEach((cell, j) => setText(cell, rows[i][j])),
  );
  setText(byId(`${id}-note`), note);
}

/** @param {Box} box */
function kindOf(box) {
  if (!box.heard) return "silent";
  return box.state === "serving" ? "serving" : "limited";
}

/** @param {Element} view @param {string} name @param {Box[]} boxes */
function showPool(view, name, boxes) {
  const [heading, grid] = view.children;
  const hostnames = boxes.reduce((sum, box) => sum + box.hostnames, 0);
  const odd = boxes.filter((box) => kindOf(box) !== "serving");
  const named = odd.slice(0, 4).map((box) => `${box.box} ${box.heard ? box.state : "silent"}`);
  if (odd.length > named.length) named.push(`${number(odd.length - named.length)} more`);
  const totals = `${count(boxes.length, "box", "boxes")}, ${count(hostnames, "hostname", "hostnames")}`;
  setText(heading.children[0], name);
  setText(heading.children[1], odd.length ? `${totals} · ${named.join(", ")}` : totals);
  grid.className = "boxes";
  resize(grid, boxes.length, () => element("i")).forEach((cell, i) => {
    const box = boxes[i];
    const state = box.heard ? box.state : `${box.state}, no word at this edge`;
    const load = count(box.hostnames, "hostname", "hostnames");
    cell.className = `box ${kindOf(box)}`;
    cell.setAttribute("title", `${box.box}: ${state}; ${load}; ${box.address}; version ${box.version}`);
  });
}

/** @param {Box[]} boxes */
function showPools(boxes) {
  const pools = [...Map.groupBy(boxes, (box) => box.pool)].sort(([a], [b]) => a.localeCompare(b));
  const blank = () => element("div", element("h3", element("b"), element("span")), element("div"));
  resize(byId("pools"), pools.length, blank).forEach((view, i) => showPool(view, ...pools[i]));
}

/** @param {string} text @param {boolean} bad */
function showVerdict(text, bad) {
  setText(byId("verdict"), text);
  byId("verdict").classList.toggle("bad", bad);
}

/** @param {Status} status */
function show(status) {
  const dark = status.dark_count;
  const failing = status.failing_count;
  const faults = [
    dark && `${count(dark, "hostname is", "hostnames are")} dark`,
    failing && `${count(failing, "app is", "apps are")} failing`,
  ].filter(Boolean);
  const verdict = faults.join(", and ") || "Every hostname has a live box, and no app is failing";
  showVerdict(status.trouble ?? verdict, status.trouble !== null || faults.length > 0);
  setText(byId("edge"), `as seen by ${status.edge} in ${status.pool}`);
  setText(byId("total-boxes"), number(status.boxes.length));
  setText(byId("total-hostnames"), number(status.hostnames));
  setText(byId("total-dark"), number(dark));
  byId("total-dark").classList.toggle("bad", dark > 0);
  setText(byId("total-failing"), number(failing));
  byId("total-failing").classList.toggle("bad", failing > 0);
  byId("failing-apps").hidden = failing === 0;
  const unnamed = failing - status.failing.length;
  fillTable(
    "failing",
    status.failing.map((row) => [row.app, row.box, row.why, span(row.seconds)]),
    unnamed > 0 ? `And ${number(unnamed)} more: see lamplighter hosts list --dark.` : "",
  );
  setText(byId("total-epoch"), number(status.epoch));
  showPools(status.boxes);
  const none = failing > 0 ? "Only those of the failing apps above." : "None.";
  const unlisted = dark - status.dark.length;
  fillTable(
    "dark",
    status.dark.map((row) => [row.hostname, row.reason, span(row.seconds)]),
    dark === 0 ? none : unlisted > 0 ? `And ${number(unlisted)} more.` : "",
  );
  fillTable(
    "departures",
    status.departures.map((row) => [row.box, row.at.slice(0, 19).replace("T", " "), row.cause]),
    status.departures.length ? "" : "None.",
  );
  fillTable(
    "moves",
    status.moves.map((row) => [
      row.others ? `${row.hostname} and ${number(row.others)} more` : row.hostname,
      row.from,
      row.to,
      String(row.generation),
      span(row.seconds),
    ]),
    status.moves.length ? "" : "None since this edge started.",
  );
}

/** @param {string} path */
async function get(path) {
  // The page's own address may hold the token as a password, which fetch refuses.
  const url = new URL(path, location.origin + location.pathname);
  const response = await fetch(url, { signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (!response.ok) throw new Error(`status ${response.status}`);
  return response.json();
}

async function find() {
  const query = search.value.trim();
  if (!query) return fillTable("found", [], "");
  /** @type {{hostnames: Match[], more: boolean}} */
  const found = await get(`v1/hostnames?q=${encodeURIComponent(query)}`);
  if (query !== search.value.trim()) return;
  fillTable(
    "found",
    found.hostnames.map((row) => [
      row.hostname,
      row.app,
      row.box ?? `dark: ${row.refused}`,
      String(row.generation ?? ""),
    ]),
    found.more ? "There are more; type more of the name." : found.hostnames.length ? "" : `Nothing matches ${query}.`,
  );
}

/** @param {unknown} [error] */
function markStale(error) {
  document.querySelector("main")?.classList.toggle("stale", error !== undefined);
  if (error instanceof Error)
    showVerdict(`The edge does not answer (${error.message}); this page is out of date`, true);
}

async function poll() {
  if (!document.hidden) {
    await get("v1/status")
      .then(show)
      .then(find)
      .then(() => markStale(), markStale);
  }
  setTimeout(poll, POLL_MS);
}

let typing = 0;
search.addEventListener("input", () => {
  clearTimeout(typing);
  typing = setTimeout(() => find().catch(markStale), TYPING_MS);
});
byId("pools").addEventListener("pointerover", ({ target }) => {
  if (target instanceof HTMLElement && target.title) setText(byId("box-detail"), target.title);
});
poll();
