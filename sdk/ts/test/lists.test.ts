import assert from "node:assert/strict";
import { test } from "node:test";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import { hashOf } from "../src/index.js";
import { Chain } from "./chain.js";
import { simulated, sleep } from "./clock.js";
import { connect, FakeGateway, spendOf } from "./gateways.js";

test("a list keeps to a link that carries 100 answers a second", () =>
  simulated(async () => {
    const { spend, id } = spendOf("voucher");
    const gateway = new FakeGateway(new Chain().bind(id, spend.payload));
    const answer = gateway.lookUp(id);
    let link = Promise.resolve();
    gateway.onLookup = () => {
      link = link.then(() => sleep(10));
      return link.then(() => answer);
    };
    const { client } = connect("https", [gateway]);
    const results = await client.lookupAll(Array(4000).fill(id)).finally(() => client.close());
    assert.deepEqual([results.length, gateway.count("Lookup")], [4000, 4000]);
  }));

test("a list sends again the few spends that ran out of time", () =>
  simulated(async () => {
    const spends = ["a", "b", "c"].map((name) => spendOf(name).spend);
    const [gateway, until] = [new FakeGateway(new Chain()), performance.now() + 20_000];
    const busy = { outcome: pb.Outcome.REFUSED, failure: { refusal: pb.Refusal.OVERLOADED } };
    gateway.onSpend = async (spend) =>
      spend.source === spends[1]?.source && performance.now() < until ? busy : gateway.certify(spend);
    const { client } = connect("https", [gateway]);
    const results = await client.spendAll(spends).finally(() => client.close());
    assert.deepEqual(
      results.map((r) => r.outcome === "certified" && r.spend.source),
      spends.map((s) => s.source),
    );
  }));

test("a list ends soon in an outage that begins during it", () =>
  simulated(async () => {
    const { spend } = spendOf("voucher");
    const [gateway, began] = [new FakeGateway(new Chain()), performance.now()];
    const paused = { outcome: pb.Outcome.REFUSED, failure: { refusal: pb.Refusal.NO_QUORUM, retryAfterMs: 5000 } };
    const certified = { ...gateway.certify(spend), acceptance: { index: 1n, deadline: 10n } };
    gateway.onSpend = async (sent) => (sent.source === spend.source ? certified : paused);
    const others = Array.from({ length: 1000 }, (_, i) => ({ ...spend, source: hashOf(`${i}`) }));
    const { client } = connect("https", [gateway]);
    await client.spendAll([spend, ...others]).finally(() => client.close());
    assert(performance.now() - began < 50_000, `it took ${performance.now() - began} ms`);
  }));
