import assert from "node:assert/strict";
import { test } from "node:test";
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
