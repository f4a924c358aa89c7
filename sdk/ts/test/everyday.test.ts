import assert from "node:assert/strict";
import { test } from "node:test";
import { OwnerKey as PortableKey } from "../src/index.js";
import * as sdk from "../src/node.js";
import { LocalNetwork } from "./network.js";

test("Node signs as a browser does", () => {
  const [key, hash] = [PortableKey.generate(), sdk.hashOf("any")];
  assert.deepEqual(sdk.OwnerKey.fromPem(key.toPem()).sign(hash, hash, hash), key.sign(hash, hash, hash));
});

test("lists keep to a token's rate, a state is awaited, and a round is found by its time", async (t) => {
  const local = await LocalNetwork.init("--round", "250ms", "--replicas", "1");
  t.after(() => local.stop());
  const { token } = await local.command("token", "add", "--dir", local.dir, "shop", "--burst", "64");
  await local.up();
  const client = new sdk.Client(local.network, { token: String(token) });
  t.after(() => client.close());

  const spends = Array.from({ length: 200 }, () => local.fresh());
  const ids = spends.map(({ owner, source }) => sdk.stateId(owner, source));
  const [heard, results] = await Promise.all([client.waitSpent(ids.at(-1) ?? ""), client.spendAll(spends)]);
  assert.deepEqual(
    results.map((r) => r.outcome === "certified" && r.stateId),
    ids,
  );
  assert.equal(heard.payload, spends.at(-1)?.payload);

  const bundles = (await client.proveAll(ids)).map((bundle) => sdk.encodeBundle(bundle));
  const proved = bundles.flatMap((bytes) => sdk.verifyBundle(new sdk.Verifier(local.network), bytes).states);
  assert.deepEqual(proved.map((s) => s.outcome === "spent" && s.stateId).sort(), ids.toSorted());

  const { time, round } = (await client.round(heard.round)).header;
  const found = await Promise.all([time, time - 1, 0].map((ms) => client.roundAt(new Date(ms))));
  assert.deepEqual(
    found.map(({ header }) => header.round),
    [round, round - 1, 0],
  );
  for (const ms of [Date.now() + 3600_000, NaN]) await assert.rejects(client.roundAt(new Date(ms)), RangeError);

  const cut = [client.waitSpent(sdk.hashOf("never")), client.lookupAll(ids)].map((call) =>
    assert.rejects(call, /closed/),
  );
  client.close();
  await Promise.all(cut);
});
