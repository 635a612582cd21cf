#!/usr/bin/env node
// load.js PORTS APPS PATH SECONDS:RATE...: sends at those fixed rates, whether or not answers come, and prints a line for each second.
// A bystander's app gets ten requests a second beside them.
const net = require("node:net");

const [ports, apps, path, ...phases] = process.argv.slice(2);
/** @typedef {net.Socket & {done?: ((status: number) => void) | null}} Client */
/** @typedef {{port: number, idle: Client[]}} Edge */
/** @type {Edge[]} */
const edges = ports.split(",").map((port) => ({ port: Number(port), idle: [] }));
const GIVES_UP_MS = 30000;
/** @type {number[]} */
let served = [];
/** @type {number[]} */
let refusals = [];
let failed = 0;
let bystander = { slowest: 0, failed: 0 };

/** @param {Edge} edge */
function connect(edge) {
  /** @type {Client} */
  const socket = net.connect(edge.port, "127.0.0.1").setNoDelay().setTimeout(GIVES_UP_MS);
  const end = (/** @type {number} */ status) => {
    socket.done?.(status);
    socket.done = null;
  };
  socket.on("data", (bytes) => {
    // Each answer is small, and comes in one piece.
    const text = bytes.toString("latin1");
    end(Number(text.slice(9, 12)));
    if (/connection: close/i.test(text)) socket.destroy();
    else edge.idle.push(socket);
  });
  socket.on("timeout", () => socket.destroy()).on("error", () => {});
  return socket.on("close", () => end(0));
}

/**
 * @param {string} host
 * @param {string} target
 * @param {(status: number, millis: number) => void} done
 */
function send(host, target, done) {
  const edge = edges[Math.floor(Math.random() * edges.length)];
  let socket;
  do socket = edge.idle.pop();
  while (socket?.destroyed);
  socket ??= connect(edge);
  const began = performance.now();
  socket.done = (status) => done(status, performance.now() - began);
  socket.write(`GET ${target} HTTP/1.1\r\nHost: ${host}\r\n\r\n`);
}

function visit() {
  send(`app${Math.floor(Math.random() * Number(apps))}.example`, path, (status, took) => {
    if (status === 200) served.push(took);
    else if (status === 503) refusals.push(took);
    else failed++;
  });
}

/** @param {number[]} times */
const p99 = (times) => Math.round(times.sort((a, b) => a - b)[Math.floor(0.99 * times.length)] ?? 0);

async function main() {
  setInterval(() => {
    send("bystander.example", "/0", (status, took) => {
      bystander.failed += Number(status !== 200);
      bystander.slowest = Math.max(bystander.slowest, Math.round(took));
    });
  }, 100);
  for (const [seconds, rate] of phases.map((phase) => phase.split(":").map(Number))) {
    for (let second = 0; second < seconds; second++) {
      const began = performance.now();
      for (let sent = 0; sent < rate;) {
        await new Promise((resume) => setTimeout(resume, 1));
        for (; sent < Math.min(rate, (rate * (performance.now() - began)) / 1000); sent++) visit();
      }
      const row = [rate, served.length, p99(served), refusals.length, p99(refusals), failed];
      console.log([...row, bystander.slowest, bystander.failed].join("\t"));
      [served, refusals, failed, bystander] = [[], [], 0, { slowest: 0, failed: 0 }];
    }
  }
  process.exit();
}

main();
