// A counter on Node's stock HTTP server, with its default timeouts. See `run`.
const { createHash } = require("node:crypto");
const http = require("node:http");
const { text } = require("node:stream/consumers");
const { setTimeout: sleep } = require("node:timers/promises");

const { env } = process;
let [issued, saved, startMs] = [0, 0, 0];
let commits = Promise.resolve();

/** @type {(method: string, body?: string) => Promise<{status?: number, body: string}>} */
const state = (method, body) =>
  new Promise((resolve, reject) => {
    const headers = { Authorization: `Bearer ${env.LAMPLIGHTER_STATE_TOKEN}` };
    http
      .request(String(env.LAMPLIGHTER_STATE_URL), { method, headers, agent: false }, (reply) =>
        text(reply).then((answer) => resolve({ status: reply.statusCode, body: answer }), reject),
      )
      .on("error", reject)
      .end(body);
  });

const who = { app: env.LAMPLIGHTER_APP, box: env.LAMPLIGHTER_BOX, generation: env.LAMPLIGHTER_GENERATION };

/** @type {(count: number, part?: number) => string} */
const line = (count, part = 0) => JSON.stringify({ ...who, count, part, start_ms: startMs }) + "\n";

/** Saves every count issued so far, unless an earlier commit covered this one. @param {number} count */
async function commit(count) {
  const latest = issued;
  if (saved < count && (await state("PUT", String(latest))).status === 204) saved = latest;
}

const server = http.createServer(async (request, reply) => {
  const [, route, number] = String(request.url).split("/");
  if (request.method === "POST") {
    const mine = ++issued;
    await (commits = commits.then(() => commit(mine)).catch(console.error));
    reply.statusCode = saved < mine ? 502 : 200;
    reply.end(line(mine));
  } else if (route === "stream") {
    for (let part = 0; part < Number(number); part++) {
      reply.write(line(saved, part));
      await sleep(250);
    }
    reply.end();
  } else {
    if (route === "poll") await sleep(Number(number));
    reply.end(line(saved));
  }
});

// As much of RFC 6455 as the drill's client needs: it sends short frames, one at a time.
server.on("upgrade", (request, socket) => {
  const key = request.headers["sec-websocket-key"] + "258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
  socket.write("HTTP/1.1 101 Switching Protocols\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n");
  socket.write(`Sec-WebSocket-Accept: ${createHash("sha1").update(key).digest("base64")}\r\n\r\n`);
  let unread = Buffer.alloc(0);
  socket.on("error", () => socket.destroy());
  socket.on("end", () => socket.end());
  socket.on("data", (/** @type {Buffer} */ bytes) => {
    unread = Buffer.concat([unread, bytes]);
    const end = 6 + (unread[1] & 0x7f);
    if (unread.length < end) return;
    const frame = unread;
    unread = unread.subarray(end);
    if ((frame[0] & 0x0f) === 8) return void socket.end(Buffer.from([0x88, 2, 0x03, 0xe8]));
    const part = Number(
      frame
        .subarray(6, end)
        .map((byte, i) => byte ^ frame[2 + (i % 4)])
        .toString(),
    );
    const echo = Buffer.from(line(saved, part));
    const length = echo.length < 126 ? [echo.length] : [126, echo.length >> 8, echo.length & 0xff];
    socket.write(Buffer.concat([Buffer.from([0x81, ...length]), echo]));
  });
});

state("GET").then(({ status, body }) => {
  if (status !== 200 && status !== 404) throw new Error(`cannot read the state: status ${status}`);
  issued = saved = status === 200 ? Number(body) : 0;
  startMs = Date.now() - Number(env.LAUNCHED_MS);
  server.listen(Number(env.PORT), "127.0.0.1");
});
