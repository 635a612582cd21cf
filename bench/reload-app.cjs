#!/usr/bin/env node
// The app of bench/reload.py: a counter that names its process, and echoes WebSocket frames of one byte.
const { env, pid } = process;
const http = require("http");
const headers = { Authorization: `Bearer ${env.LAMPLIGHTER_STATE_TOKEN}` };
const agent = new http.Agent({ keepAlive: true });
let count = 0;

http
  .createServer((request, reply) => {
    const answer = () => reply.end(JSON.stringify({ box: env.LAMPLIGHTER_BOX, pid, count }));
    if (request.method === "GET") {
      answer();
      return;
    }
    http
      .request(String(env.LAMPLIGHTER_STATE_URL), { method: "PUT", headers, agent }, (saved) => {
        count += saved.resume().statusCode === 204 ? 1 : 0;
        answer();
      })
      .end(String(count + 1));
  })
  .on("upgrade", (_request, socket) => {
    socket.write("HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n");
    socket.on("data", (frame) => socket.write(Buffer.from([frame[0], 1, frame[6]]))).on("error", () => {});
  })
  .listen(Number(env.PORT), "127.0.0.1");
