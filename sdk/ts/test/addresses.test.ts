import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:https";
import { type AddressInfo, createServer as createMuteServer } from "node:net";
import { test } from "node:test";
import { Agent, buildConnector, fetch } from "undici";
import { Addresses } from "../src/carriers/addresses.js";
import { NameBook } from "../src/carriers/names.js";
import { simulated, sleep } from "./clock.js";
import { run } from "./network.js";

const resolving = (...all: string[]) =>
  new Addresses(async () => all.map((address) => ({ address, family: address.includes(":") ? 6 : 4 })));

test("the families take turns, after the address that last answered", async () => {
  const addresses = resolving("::1", "::2", "127.0.0.1", "127.0.0.2");
  assert.deepEqual(await addresses.of("gateway.test"), ["127.0.0.1", "::1", "127.0.0.2", "::2"]);
  addresses.noteAnswer("gateway.test", "::2");
  assert.deepEqual(await addresses.of("gateway.test"), ["::2", "127.0.0.1", "::1", "127.0.0.2"]);
});

test("a slow name server costs its time once", () =>
  simulated(async () => {
    let asked = 0;
    let takesMs = 5000;
    let answer: string | Error = "192.0.2.1";
    const book = new NameBook(async () => {
      asked++;
      await sleep(takesMs);
      if (answer instanceof Error) throw answer;
      return [{ address: answer, family: 4 }];
    });
    const want = async (address: string, withinMs: number) => {
      const began = performance.now();
      assert.equal((await book.lookUp("gateway.test"))[0]?.address, address);
      assert.ok(performance.now() - began <= withinMs);
    };
    await Promise.all([want("192.0.2.1", 5100), sleep(3000).then(() => want("192.0.2.1", 2100))]);
    assert.equal(asked, 1);
    await want("192.0.2.1", 300);
    await want("192.0.2.1", 50);
    assert.equal(asked, 2);

    await sleep(takesMs);
    [takesMs, answer] = [1, "192.0.2.2"];
    await want("192.0.2.2", 50);
    answer = Object.assign(new Error("the server failed"), { code: "EAI_AGAIN" });
    await want("192.0.2.2", 50);
    answer = Object.assign(new Error("no such name"), { code: "ENOTFOUND" });
    await assert.rejects(book.lookUp("gateway.test"), /no such name/);
  }));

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
