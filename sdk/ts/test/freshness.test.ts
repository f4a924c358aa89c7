import assert from "node:assert/strict";
import { test } from "node:test";
import * as sdk from "../src/index.js";
import { Chain } from "./chain.js";
import { network } from "./vectors.js";

const HOUR = 3_600_000;
const stateId = "ab".repeat(32);

// Times are from the genesis's date.
for (const [name, dated, now, fresh, freshness] of [
  ["the genesis's date, an hour early", 0, -HOUR, false, {}],
  ["the genesis's date, when it has come", 0, 1000, false, {}],
  ["the genesis's date, at any age", 0, -HOUR, true, { maxAgeMs: Number.POSITIVE_INFINITY }],
  ["a date of its own", 1, 1000, true, {}],
  ["a date as far ahead as is allowed", 35_000, 0, true, {}],
  ["a date further ahead", 35_001, 0, false, {}],
  ["a date ahead of a short maximum age", 7000, 0, false, { maxAgeMs: 1000 }],
] as const) {
  test(`"unspent" is ${fresh ? "fresh" : "stale"} with ${name}`, (t) => {
    t.mock.method(Date, "now", () => network.genesis.time + now);
    const chain = new Chain().stopFor(dated - 1000).idleUntil(1);
    const round = new sdk.Verifier(network).checkpoint(chain.checkpoint());
    const verify = () => round.state(stateId, chain.proof(stateId), freshness);
    if (fresh) assert.equal(verify().outcome, "unspent");
    else assert.throws(verify, sdk.StaleError);
  });
}
