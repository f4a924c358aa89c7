// The single calls of a platform whose fetch is a browser's.

import assert from "node:assert/strict";
import { test } from "node:test";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import type * as sdk from "../src/index.js";
import { Chain } from "./chain.js";
import { simulated, sleep } from "./clock.js";
import { connect, FakeGateway, fakeSocket, spendOf } from "./gateways.js";
import { SentInMemory } from "./memory.js";

const page = (gateway: FakeGateway, options: sdk.ClientOptions = {}, platform: Partial<sdk.Platform> = {}) =>
  connect("https", [gateway], { calls: "auto", ...options }, false, { datagrams: undefined, ...platform });

// Chromium puts every fetch on its one HTTP/2 connection, until its ping fails after 20 s. A WebSocket gets a new one.
test("a browser's spend gets past a dead connection", () =>
  simulated(async () => {
    const gateway = new FakeGateway(new Chain());
    const [fetch, noticed] = [gateway.fetch.bind(gateway), sleep(20_000)];
    const { client } = page(gateway);
    await client.spend(spendOf("first").spend);
    gateway.fetch = (method, body) => noticed.then(() => fetch(method, body));
    const { outcome } = await client.spend(spendOf("second").spend).finally(() => client.close());
    assert.equal(outcome, "certified");
  }));

// Without TLS a browser has six HTTP/1.1 connections to a host, and a spend holds one for a round.
test("a browser's spends share six connections", () =>
  simulated(async () => {
    const gateway = new FakeGateway(new Chain());
    const fetch = gateway.fetch.bind(gateway);
    const connections: Promise<unknown>[] = Array.from({ length: 6 }, () => Promise.resolve());
    gateway.fetch = (method, body) => {
      const response = Promise.resolve(connections.shift()).then(() => fetch(method, body));
      connections.push(response);
      return response;
    };
    gateway.onSpend = (spend) => sleep(1000).then(() => gateway.certify(spend));
    const { client } = page(gateway);
    const states = Array.from({ length: 300 }, (_, i) => spendOf(`${i}`));
    const apart = new Map(states.map(({ id, spend }) => [id.slice(0, 2), spend])); // a Chain's bucket holds one
    const spends = [...apart.values()].slice(0, 120);
    const results = await Promise.all(spends.map((spend) => client.spend(spend))).finally(() => client.close());
    assert.equal(results.filter(({ outcome }) => outcome === "certified").length, 120);
  }));

test("a browser's lookup gets past a dead connection", () =>
  simulated(async () => {
    const gateway = new FakeGateway(new Chain());
    const [{ client }, { spend, id }] = [page(gateway), spendOf("first")];
    await client.spend(spend);
    await client.lookup(id);
    gateway.fetch = () => new Promise(() => {});
    assert.equal((await client.lookup(id)).outcome, "spent");
    assert.equal((await client.lookup(spendOf("second").id).finally(() => client.close())).outcome, "unspent");
  }));

const blocked: Record<string, sdk.Platform["openSocket"]> = {
  "may not be opened": () => assert.fail("the page's policy forbids it"),
  "never opens": () => ({ close() {} }) as sdk.Socket,
  "opens and stays mute": () => fakeSocket(() => {}),
  "opens and is closed": () => fakeSocket((_requests, _reply, hangUp) => hangUp()),
  "is turned away"() {
    const socket = { close() {} } as sdk.Socket;
    setTimeout(() => (socket.onerror as () => void)());
    return socket;
  },
};

/** What a page hears of a new spend in a pause, and of another afterwards. */
async function throughAPause(platform: Partial<sdk.Platform>) {
  const gateway = new FakeGateway(new Chain());
  const { client } = page(gateway, { sent: new SentInMemory(spendOf("first").spend.owner) }, platform);
  const { onSpend } = gateway;
  const failure = { refusal: pb.Refusal.NO_QUORUM, notLogged: true };
  gateway.onSpend = async () => ({ outcome: pb.Outcome.REFUSED, failure });
  const during = await client.spend(spendOf("first").spend);
  gateway.onSpend = onSpend;
  const after = await client.spend(spendOf("second").spend).finally(() => client.close());
  return [during.outcome, after.outcome];
}

test("a browser's spend is refused in a pause", () =>
  simulated(async () => assert.deepEqual(await throughAPause({}), ["refused", "certified"])));

for (const [how, openSocket] of Object.entries(blocked)) {
  test(`if a WebSocket ${how}, a browser's spend goes by fetch, and is never refused`, () =>
    simulated(async () => assert.deepEqual(await throughAPause({ openSocket }), ["unknown", "certified"])));
}

test("a browser's single spends leave the token's streams to its own", () =>
  simulated(async () => {
    let sockets = 0;
    const openSocket = () => {
      sockets++;
      return fakeSocket(() => {});
    };
    const { client } = page(new FakeGateway(new Chain()), {}, { openSocket });
    const list = client.spendAll([spendOf("listed").spend]);
    const { outcome } = await client.spend(spendOf("single").spend).finally(() => client.close());
    await list;
    assert.deepEqual([outcome, sockets], ["certified", 1]);
  }));
