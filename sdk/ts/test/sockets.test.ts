import assert from "node:assert/strict";
import { subscribe } from "node:diagnostics_channel";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client } from "../src/node.js";
import { sleep } from "./clock.js";
import { network } from "./vectors.js";

setFlagsFromString("--expose-gc");
const collect = runInNewContext("gc");

test("a client keeps no socket that has closed", async (t) => {
  const gateway = createServer((socket) => socket.on("error", () => {}).once("data", () => socket.destroy()));
  await once(gateway.listen(0, "127.0.0.1"), "listening");
  const client = new Client(network, { gateways: [`http://127.0.0.1:${(gateway.address() as AddressInfo).port}`] });
  t.after(() => [client.close(), gateway.close()]);
  const sockets: WeakRef<object>[] = [];
  subscribe("net.client.socket", (made) => sockets.push(new WeakRef((made as { socket: object }).socket)));
  while (sockets.length < 40) await assert.rejects(client.status());
  const kept = () => sockets.filter((socket) => socket.deref()).length;
  for (let turn = 0; turn < 100 && kept() > 10; turn++) await sleep(50).then(collect);
  assert(kept() <= 10, `${kept()} of ${sockets.length} are kept`);
});
