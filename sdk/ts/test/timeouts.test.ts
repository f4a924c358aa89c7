// A call's timeoutMs bounds all the requests that it makes.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Chain } from "./chain.js";
import { simulated, sleep } from "./clock.js";
import { connect, FakeGateway, spendOf } from "./gateways.js";

test("waitSpent ends at its timeout", () =>
  simulated(async () => {
    const gateway = new FakeGateway(new Chain());
    gateway.onLookup = async (stateId, nonce) => {
      await sleep(1000);
      gateway.certify(spendOf(`another ${gateway.chain.newest}`).spend);
      return gateway.lookUp(stateId, nonce);
    };
    const { client } = connect("https", [gateway]);
    const waiting = client.waitSpent(spendOf("never").id, { timeoutMs: 3000 }).catch(() => "ended");
    const state = await Promise.race([waiting, sleep(10_000).then(() => "still waiting after 10 s")]);
    client.close();
    assert.equal(state, "ended");
  }));

function slowGateway(chain: Chain, ms: number): FakeGateway {
  const gateway = new FakeGateway(chain);
  const fetch = gateway.fetch.bind(gateway);
  gateway.fetch = (method, body) => sleep(ms).then(() => fetch(method, body));
  return gateway;
}

test("roundAt ends at its timeout, though each of its reads is quicker", () =>
  simulated(async () => {
    const gateway = slowGateway(new Chain(), 2000);
    const { client } = connect("https", [gateway]);
    const date = new Date(client.network.genesis.time);
    gateway.certify(spendOf("later").spend);
    await assert.rejects(client.roundAt(date, { timeoutMs: 3000 }), /no answer in time/);
    client.close();
  }));

test("status ends at its timeout, however many gateways are silent", () =>
  simulated(async () => {
    const chain = new Chain();
    const { client } = connect("https", [slowGateway(chain, 60_000), slowGateway(chain, 60_000)]);
    const began = performance.now();
    await assert.rejects(client.status({ timeoutMs: 3000 }));
    client.close();
    assert(performance.now() - began < 3100, `it took ${performance.now() - began} ms`);
  }));

test("status takes an answer that comes within its timeout, however many gateways there are", () =>
  simulated(async () => {
    const chain = new Chain();
    const gateways = [600, 600, 600, 600].map((ms) => slowGateway(chain, ms));
    const { client } = connect("https", gateways);
    await assert.doesNotReject(client.status({ timeoutMs: 2000 }).finally(() => client.close()));
  }));
