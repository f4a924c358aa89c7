// Open bugs, which the README's known issues name. Each test is expected to fail, and with STRICT=1 fails the run.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Chain } from "./chain.js";
import { simulated, sleep } from "./clock.js";
import { connect, FakeGateway, spendOf } from "./gateways.js";

const known = { todo: process.env.STRICT !== "1" };

// Chromium puts every fetch on its one HTTP/2 connection, until its ping fails after 20 s. A WebSocket gets a new one.
test("a browser's spend gets past a dead connection", known, () =>
  simulated(async () => {
    const gateway = new FakeGateway(new Chain());
    const [fetch, noticed] = [gateway.fetch.bind(gateway), sleep(20_000)];
    const { client } = connect("https", [gateway]);
    await client.spend(spendOf("first").spend);
    gateway.fetch = (method, body) => noticed.then(() => fetch(method, body));
    const { outcome } = await client.spend(spendOf("second").spend).finally(() => client.close());
    assert.equal(outcome, "certified");
  }),
);

// Without TLS a browser has six HTTP/1.1 connections to a host, and a spend holds one for a round.
test("a browser's spends share six connections", known, () =>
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
    const { client } = connect("https", [gateway]);
    const states = Array.from({ length: 300 }, (_, i) => spendOf(`${i}`));
    const apart = new Map(states.map(({ id, spend }) => [id.slice(0, 2), spend])); // a Chain's bucket holds one
    const spends = [...apart.values()].slice(0, 120);
    const results = await Promise.all(spends.map((spend) => client.spend(spend))).finally(() => client.close());
    assert.equal(results.filter(({ outcome }) => outcome === "certified").length, 120);
  }),
);
