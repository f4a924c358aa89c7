import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:https";
import { type AddressInfo, createServer as createMuteServer } from "node:net";
import { test } from "node:test";
import { Agent, buildConnector, fetch } from "undici";
import { Addresses } from "../src/carriers/addresses.js";
import { run } from "./network.js";

const resolving = (...all: string[]) =>
  new Addresses(async () => all.map((address) => ({ address, family: address.includes(":") ? 6 : 4 })));

test("the families take turns, after the address that last answered", async () => {
  const addresses = resolving("::1", "::2", "127.0.0.1", "127.0.0.2");
  assert.deepEqual(await addresses.of("gateway.test"), ["127.0.0.1", "::1", "127.0.0.2", "::2"]);
  addresses.noteAnswer("gateway.test", "::2");
  assert.deepEqual(await addresses.of("gateway.test"), ["::2", "127.0.0.1", "::1", "127.0.0.2"]);
});

test("HTTPS gets past a silent address and a closed one, and still checks the name", async (t) => {
  const request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=gateway -addext subjectAltName=DNS:gateway.test";
  const { stdout: pem } = await run("openssl", [...request.split(" "), "-keyout", "-"]);
  const gateway = createServer({ key: pem, cert: pem }, (_, response) => response.end("here"));
  await once(gateway.listen(0, "127.0.0.1"), "listening");
  const { port } = gateway.address() as AddressInfo;
  let dialled = 0;
  const mute = createMuteServer((socket) => socket.resume()).on("connection", () => dialled++);
  await once(mute.listen(port, "127.0.0.2"), "listening");
  const addresses = resolving("127.0.0.2", "127.0.0.3", "127.0.0.1");
  const dispatcher = new Agent({ connect: addresses.racing(buildConnector({ ca: pem, timeout: 3000 })) });
  t.after(() => dispatcher.destroy().then(() => [gateway.close(), mute.close()]));

  assert.equal(await (await fetch(`https://gateway.test:${port}`, { dispatcher })).text(), "here");
  assert.equal(dialled, 1);
  assert.equal((await addresses.of("gateway.test"))[0], "127.0.0.1");
  await assert.rejects(fetch(`https://other.test:${port}`, { dispatcher }));
});
