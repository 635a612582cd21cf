// Extends helper.cjs: a fleet in which each edge has a path of its own to each box, and all nodes reach the store through one front.
const { spawn } = require("node:child_process");
const fs = require("node:fs");
const net = require("node:net");
const path = require("node:path");
const base = require("./helper.cjs");
const { call, must, now, sleep, tally, traffic } = base;

/** A TCP path. While `stalled`, bytes and closes wait, and then arrive in order, as after packet loss. `only` is 'up' or 'down'. */
class Path {
  #stalled = { up: false, down: false };
  #flows = new Set();
  rejects = false; // New connections are reset.

  constructor(target) {
    this.target = target;
  }

  open(host, port) {
    return new Promise((done, failed) =>
      net
        .createServer({ noDelay: true }, (near) => this.#accept(near))
        .once("error", failed)
        .listen({ host, port }, () => done(this)),
    );
  }

  stall(only) {
    this.#stalled = { up: only !== "down", down: only !== "up" };
  }

  /** Every connection is reset, and so are new ones. */
  reset() {
    this.rejects = true;
    for (const flow of [...this.#flows]) flow.near.resetAndDestroy();
  }

  heal() {
    this.#stalled = { up: false, down: false };
    this.rejects = false;
    for (const flow of [...this.#flows])
      for (const way of ["up", "down"]) flow[way].splice(0).forEach((step) => step());
  }

  #accept(near) {
    near.on("error", () => {});
    if (this.rejects) return void near.resetAndDestroy();
    const flow = { near, up: [], down: [] },
      pass = (way, step) => (this.#stalled[way] ? flow[way].push(step) : step());
    let far;
    this.#flows.add(flow);
    pass("up", () => {
      if (near.destroyed) return;
      far = net.connect({ host: base.HOST, port: this.target, noDelay: true }).on("error", () => {});
      far.on("data", (data) => pass("down", () => near.write(data))).on("close", () => pass("down", () => near.end()));
    });
    near
      .on("data", (data) => pass("up", () => far?.write(data)))
      .on("close", () =>
        pass("up", () => {
          far?.end();
          this.#flows.delete(flow);
        }),
      );
  }
}

class Site {
  boxes = [];
  edges = [];
  paths = new Map();
  /** Given `{ method, url, role, name }`, says what the store's front does: nothing, 'stall' or `[status, code]`. */
  fault = () => undefined;
  #places = 0;
  #routes = new Map();

  constructor(fleet) {
    this.fleet = fleet;
  }

  /** `boxes` and `edges` are counts. With `direct`, edges reach the boxes without paths. */
  async open({
    boxes,
    edges,
    hostnames = 12,
    settings,
    store,
    boxFlags,
    edgeFlags = [],
    direct = false,
    places = edges,
    settle = true,
    group = false,
  }) {
    const { fleet } = this;
    Object.assign(this, { boxFlags, edgeFlags, direct, places });
    await fleet.open(base.sites(hostnames), { settings, store });
    this.front = await fleet.front((request) => {
      const [, role, name] = /lamplighter\/([^/\s]+)\/(\S+)/.exec(request.headers["user-agent"] ?? "") ?? [];
      return this.fault({ method: request.method, url: request.url, role, name });
    });
    if (group) await this.#addGroup(boxes);
    else for (let i = 1; i <= boxes; i++) await this.addBox(`box-${i}`);
    for (let i = 1; i <= edges; i++) await this.addEdge(`edge-${i}`);
    for (const edge of this.edges) await this.ready(edge);
    if (settle) await fleet.settle(this.edges[0], boxes);
    return this;
  }

  async #route(name) {
    const { fleet } = this;
    let route = this.#routes.get(name);
    if (!route) {
      this.#routes.set(name, (route = { port: await fleet.port(), outer: await fleet.port() }));
      for (let place = 1; place <= this.places && !this.direct; place++)
        this.paths.set(`${place}>${name}`, await new Path(route.port).open(`127.0.7.${place}`, route.outer));
    }
    return route;
  }

  /** Demo boxes in one process, with `lamplighter box-group`, to spare the machine. */
  async #addGroup(count) {
    const { dir } = this.fleet,
      endpoint = `http://${base.HOST}:${this.front}`,
      lines = [],
      log = path.join(dir, "group.log");
    for (let i = 1; i <= count; i++) {
      const name = `box-${i}`,
        { port, outer } = await this.#route(name);
      lines.push(
        JSON.stringify([
          "--name",
          name,
          "--pool",
          "main",
          "--listen",
          `${base.HOST}:${port}`,
          "--advertise",
          `boxes.test:${outer}`,
          "--admin",
          `${base.HOST}:${await this.fleet.port()}`,
          "--data",
          path.join(dir, name),
          "--demo-app",
          "--bucket",
          `s3://${base.BUCKET}`,
          "--endpoint",
          endpoint,
        ]),
      );
      this.boxes.push({
        name,
        log: () =>
          fs
            .readFileSync(log, "utf8")
            .split("\n")
            .filter((line) => line.includes(` ${name} `))
            .join("\n"),
      });
    }
    fs.writeFileSync(path.join(dir, "group"), lines.join("\n"));
    const out = fs.openSync(log, "a"),
      env = {
        ...Object.fromEntries(
          Object.entries(process.env).filter(([variable]) => !/^(AWS_|LAMPLIGHTER_)|_proxy$/i.test(variable)),
        ),
        AWS_ACCESS_KEY_ID: base.KEY,
        AWS_SECRET_ACCESS_KEY: base.SECRET,
        AWS_REGION: base.REGION,
        AWS_EC2_METADATA_DISABLED: "true",
        AWS_ENDPOINT_URL: endpoint,
        AWS_ENDPOINT_URL_STS: endpoint,
        AWS_CONFIG_FILE: "/dev/null",
        AWS_SHARED_CREDENTIALS_FILE: "/dev/null",
        LAMPLIGHTER_AOT: "off",
        LAMPLIGHTER_JAVA_OPTS: "-Xmx512m",
      };
    const child = spawn(path.resolve("bin/lamplighter"), ["box-group", path.join(dir, "group")], {
      env,
      stdio: ["ignore", out, out],
    });
    process.on("exit", () => child.kill("SIGKILL"));
  }

  async addBox(name) {
    const { fleet } = this,
      route = await this.#route(name);
    const box = await fleet.box(name, {
      flags: this.boxFlags ?? ["--demo-app"],
      store: this.front,
      port: route.port,
      advertise: this.direct ? undefined : `boxes.test:${route.outer}`,
    });
    this.boxes = [...this.boxes.filter((other) => other.name !== name), box].sort((a, b) =>
      a.name.localeCompare(b.name),
    );
    return box;
  }

  /** Each place resolves the boxes' name to a loopback address of its own, where its paths listen. */
  async addEdge(name, place = ++this.#places) {
    const hosts = path.join(this.fleet.dir, `hosts-${place}`);
    fs.writeFileSync(hosts, `127.0.7.${place} boxes.test\n127.0.0.1 localhost ${require("node:os").hostname()}\n`);
    const edge = await this.fleet.edge(name, {
      store: this.front,
      flags: this.edgeFlags,
      javaOptions: `-Xmx256m -Djdk.net.hosts.file=${hosts}`,
    });
    this.edges = [...this.edges.filter((other) => other.name !== name), Object.assign(edge, { place })].sort((a, b) =>
      a.name.localeCompare(b.name),
    );
    return edge;
  }

  /** A new edge under that name, in the same place. */
  readdEdge(edge) {
    return this.addEdge(edge.name, edge.place);
  }

  ready(edge) {
    return must(`${edge.name} is ready`, 60, async () => (await call(edge.admin, { path: "/readyz", timeout: 2 })).ok);
  }

  path(edge, box) {
    return this.paths.get(`${edge.place}>${box.name}`);
  }

  async beat(box) {
    const reply = await this.fleet.s3("GET", `beats/${box.name}`);
    return reply.ok ? JSON.parse(reply.text) : undefined;
  }

  /** Waits until each box's stored beat names that many witnesses. */
  witnessed(count = Math.min(3, this.edges.length)) {
    return must(`every beat names ${count} witnesses`, 40, async () =>
      (await Promise.all(this.boxes.map((box) => this.beat(box)))).every(
        (beat) => beat?.witnesses?.edges.length === count,
      ),
    );
  }

  /** Returns just after the box's next beat has landed. */
  async nextBeat(box) {
    const { sequence } = await this.beat(box);
    await base.until(10, async () => (await this.beat(box)).sequence !== sequence, 0.03);
  }

  /** Reads every hostname in turn, through these edges in turn. */
  reads(gap = 0.05, { edges = () => this.edges, hostnames = this.fleet.hostnames, timeout = 40, method } = {}) {
    return traffic(gap, async (i) => {
      const host = hostnames[i % hostnames.length],
        all = edges(),
        edge = all[Math.floor(i / hostnames.length) % all.length];
      const verb = method?.(i) ?? "GET";
      return { host, edge: edge.name, method: verb, ...(await edge.get(host, { timeout, method: verb })) };
    });
  }

  /** The lines of all nodes' logs that match, in order of time. */
  grep(pattern, nodes = [...this.boxes, ...this.edges]) {
    return nodes
      .flatMap((node) =>
        node
          .log()
          .split("\n")
          .filter((line) => pattern.test(line))
          .map((line) => `${line} [${node.name}]`),
      )
      .sort();
  }
}

/** Pauses a node and all that it has started, and returns the function that lets them run again. */
function pause(fleet, node) {
  const family = (pid) => {
    let tasks = [];
    try {
      tasks = fs.readdirSync(`/proc/${pid}/task`);
    } catch {
      /* It has exited. */
    }
    const children = tasks.flatMap((task) => {
      try {
        return fs.readFileSync(`/proc/${pid}/task/${task}/children`, "utf8").split(" ").filter(Boolean);
      } catch {
        return [];
      }
    });
    return [pid, ...children.map(Number).flatMap(family)];
  };
  const pids = family(node.pid);
  fleet.freeze(node);
  return () =>
    pids.forEach((pid) => {
      try {
        process.kill(pid, "SIGCONT");
      } catch {
        /* It has exited. */
      }
    });
}

/** Outcomes by the span in which each request began. */
function timeline(results, from, step = 5) {
  const rows = new Map();
  for (const result of results) {
    const row = Math.floor((result.began - from) / step);
    rows.set(row, [...(rows.get(row) ?? []), result]);
  }
  return [...rows]
    .sort((a, b) => a[0] - b[0])
    .map(
      ([row, some]) =>
        `  ${String(row * step).padStart(4)} s: ${tally(some)}; slowest ${base.slowest(some).toFixed(1)} s`,
    )
    .join("\n");
}

module.exports = { ...base, CONTROL: process.env.CONTROL === "1", Site, pause, timeline };
