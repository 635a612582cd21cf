// A program embeds a box, with the shipped example's shutdown hook (box::close). A handler meets a fatal error and calls System.exit(1).
// Right: box-2 serves the hostname within 60 s.  CONTROL=1: the handler calls System.exit on a thread of its own.
const { BUCKET, CONTROL, HOST, javaProgram, must, now, reproduce, until } = require("./lib/apps-helper.cjs");
const PROGRAM = `
import lamplighter.box.embed.EmbeddedBox;
public class Host {
    public static void main(String[] args) throws Exception {
        var box = EmbeddedBox.builder(args[0], "box-1", "main").endpoint(args[1]).listen(args[2]).start(ownership -> exchange -> {
            Runnable exit = () -> System.exit(1);
            if (${CONTROL}) new Thread(exit).start(); else exit.run();
        });
        Runtime.getRuntime().addShutdownHook(new Thread(box::close));
        Thread.currentThread().join();
    }
}`;
reproduce(async (fleet) => {
  const host = "shop.example.test";
  await fleet.open([host], { settings: ["rebalance=off"] });
  javaProgram(fleet, "box-1", PROGRAM, [
    `s3://${BUCKET}`,
    `http://${HOST}:${fleet.storePort}`,
    `${HOST}:${await fleet.port()}`,
  ]);
  const edge = await fleet.edge();
  await fleet.settle(edge);
  const other = await fleet.box("box-2");
  await must("another box joins", 40, () => fleet.incarnation(edge, other));
  const began = now();
  await edge.get(host, { timeout: 2 });
  const served = await until(200, async () => (await edge.get(host, { timeout: 2 })).ok, 0.5),
    took = now() - began;
  return {
    right: served && took < 60,
    figure: `the hostname was ${served ? "served again" : "still dark"} after ${took.toFixed(0)} s`,
  };
});
