import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { Facts } from "../src/voucher/deal.js";
import { RationedError } from "../src/voucher/detour.js";
import { Inquiry } from "../src/voucher/inquiry.js";
import { Priority } from "../src/voucher/priority.js";

test("bundles grow again after a rationed proof", async () => {
  const ids = Array.from({ length: 400 }, (_, i) => sdk.hashOf(`${i}`));
  let bundles = 0;
  async function prove(some: sdk.Hash[]) {
    if (some[0] === ids[0]) throw new RationedError("it would show other states", "rate limited");
    bundles++;
    return { states: some.map((stateId) => ({ stateId, outcome: "unspent", asOf: { header: { round: 1 } } })) };
  }
  const client = { prove } as unknown as sdk.Client; // a survey calls nothing else
  await new Inquiry({ client, proved: new Facts(), priority: new Priority() }, {}).survey(ids, 0);
  assert.ok(bundles < 30, `400 states took ${bundles} bundles`);
});
