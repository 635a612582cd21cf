#!/usr/bin/env node
// The app of bench/overload/run. A request for /N takes N microseconds of CPU.
require("node:http")
  .createServer((request, reply) => {
    const until = process.hrtime.bigint() + 1000n * BigInt(request.url?.slice(1) || 0);
    while (process.hrtime.bigint() < until);
    reply.end("ok");
  })
  .listen(Number(process.env.PORT), "127.0.0.1");
