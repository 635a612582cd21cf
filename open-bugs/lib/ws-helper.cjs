// A WebSocket app and client with no library. /feed sends numbered frames of ?size bytes at ?rate bytes a second, and heeds back-pressure. /echo echoes.
const net = require("node:net");
const PARSE = `function parser(onFrame) { let b = Buffer.alloc(0); const feed = d => { b = Buffer.concat([b, d]); for (;;) { if (b.length < 2) return;
  let n = b[1] & 127, at = 2; if (n === 126) { if (b.length < 4) return; n = b.readUInt16BE(2); at = 4; } else if (n === 127) { if (b.length < 10) return; n = Number(b.readBigUInt64BE(2)); at = 10; }
  const m = b[1] & 128 ? at : 0; if (m) at += 4; if (b.length < at + n) return; const p = Buffer.from(b.subarray(at, at + n)); if (m) for (let i = 0; i < n && i < 16; i++) p[i] ^= b[m + i % 4];
  const op = b[0] & 15; b = b.subarray(at + n); onFrame(op, p); } }; return feed; }
function frame(op, p, masked) { const k = masked ? 128 : 0; let h; if (p.length < 126) h = Buffer.from([128 | op, k | p.length]); else if (p.length < 65536) h = Buffer.from([128 | op, k | 126, p.length >> 8, p.length & 255]);
  else { h = Buffer.alloc(10); h[0] = 128 | op; h[1] = k | 127; h.writeBigUInt64BE(BigInt(p.length), 2); } return Buffer.concat([h, Buffer.alloc(masked ? 4 : 0), p]); }
const numbered = (i, size) => { const p = Buffer.alloc(size); p.writeUInt32BE(i); return p; };`;
const { parser, frame, numbered } = new Function(`${PARSE}; return { parser, frame, numbered };`)();
const APP = `#!${process.execPath}
${PARSE}
process.on('SIGTERM', () => setTimeout(() => process.exit(0), 300));
require('node:http').createServer((q, r) => r.end('ok')).on('upgrade', (q, s) => {
  const url = new URL(q.url, 'http://x'), size = +url.searchParams.get('size'), rate = +url.searchParams.get('rate'); let code = 1006, i = 0, timer;
  s.write('HTTP/1.1 101 Switching Protocols\\r\\nUpgrade: websocket\\r\\nConnection: Upgrade\\r\\nSec-WebSocket-Accept: s3pPLMBiTxaQ9kYGzzhZRbK+xOo=\\r\\n\\r\\n');
  s.on('data', parser((op, p) => { if (op === 8) { code = p.readUInt16BE(0); s.end(frame(8, p)); } else if (url.pathname === '/echo') s.write(frame(2, p)); }));
  s.on('error', () => {}).on('end', () => s.end()).on('close', () => { clearInterval(timer); require('fs').appendFileSync(process.env.NOTES + '/' + process.getuid(), url.searchParams.get('id') + ' ' + code + '\\n'); });
  if (url.pathname === '/feed') { let owed = 0; timer = setInterval(() => { if (s.writableNeedDrain || s.writableEnded) return; const all = []; for (owed += rate / 50; owed >= size; owed -= size) all.push(frame(2, numbered(i++, size))); s.write(Buffer.concat(all)); }, 20); }
}).listen(process.env.PORT, '127.0.0.1');`;
/** `reads` limits the bytes a second that it takes, until \`hurry()\`. `ended` gives the close code, 1006 for none, or the HTTP status. */
function connect(port, host, path, { reads = Infinity, sends = 0, gap = 20 } = {}) {
  const s = net.connect(port, "127.0.0.1"),
    me = { frames: 0, disorder: 0 };
  let code = 1006,
    head = Buffer.alloc(0),
    timer,
    sent = 0;
  const feed = parser((op, p) => {
    if (op === 8) {
      code = p.readUInt16BE(0);
      clearInterval(timer);
      s.end(frame(8, p, true));
    } else if (p.readUInt32BE(0) !== me.frames++) me.disorder++;
  });
  s.write(
    `GET ${path} HTTP/1.1\r\nHost: ${host}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\nSec-WebSocket-Version: 13\r\n\r\n`,
  );
  s.on("error", () => {}).on("data", (d) => {
    if (reads < Infinity) {
      s.pause();
      setTimeout(() => s.resume(), (1000 * d.length) / reads);
    }
    if (!head) return feed(d);
    head = Buffer.concat([head, d]);
    const end = head.indexOf("\r\n\r\n");
    if (end < 0) return;
    const status = +head.toString().split(" ")[1],
      rest = head.subarray(end + 4);
    head = null;
    if (status !== 101) {
      code = status;
      return s.destroy();
    }
    if (sends) timer = setInterval(() => s.writableNeedDrain || s.write(frame(2, numbered(sent++, sends), true)), gap);
    feed(rest);
  });
  return Object.assign(me, {
    hurry: () => (reads = Infinity),
    drop: () => s.destroy(),
    ended: new Promise((done) =>
      s.on("close", () => {
        clearInterval(timer);
        done(code);
      }),
    ),
  });
}
module.exports = { APP, connect };
