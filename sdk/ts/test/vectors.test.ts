import assert from "node:assert/strict";
import { generateKeyPairSync, sign } from "node:crypto";
import { describe, test } from "node:test";
import { inspect } from "node:util";
import * as sdk from "../src/index.js";
import { fromHex, InvalidError, toHex } from "../src/index.js";
import { claimOf } from "../src/verify/file.js";
import { openState } from "../src/verify/state.js";
import { ANY_AGE } from "../src/verify/verifier.js";
import { network, read, type Vector, vector, vectors, verifierFor, verifyConfirmation } from "./vectors.js";

const stateAnswer = (leaf?: sdk.Binding) =>
  leaf ? { outcome: "spent", payload: leaf.payload, round: leaf.round } : { outcome: "unspent" };

const consistencyAnswer = ({ from, to }: sdk.Consistency) => ({
  from: from.round,
  to: to.header.round,
  from_root: from.root,
  to_root: to.header.root,
});

function checkSpend(v: Vector): void {
  const spend = sdk.parseSpend(fromHex(v.spend));
  if (!sdk.verifySpend(network.id, spend)) throw new InvalidError("forged");
  assert.equal(sdk.stateId(spend.owner, spend.source), v.state_id);
  assert.equal(spend.lastRound, v.last_round);
  assert.equal(toHex(sdk.spendMessage(network.id, spend)), v.message);
  assert.equal(toHex(sdk.encodeSpend(spend)), v.spend);
  if (v.ordinary_signature)
    assert.deepEqual(sdk.withP256Signature(network.id, spend, fromHex(v.ordinary_signature)), spend);
  if (!v.private_seed) return;
  const signed = new sdk.OwnerKey(fromHex(v.private_seed)).sign(network.id, spend.source, spend.payload, {
    lastRound: v.last_round,
  });
  assert.deepEqual(signed, spend);
}

function checkFile(v: Vector): void {
  const found = sdk.verifyProofFile(new sdk.Verifier(network), JSON.stringify(v.file), ANY_AGE);
  if (found.kind === "consistency") assert.deepEqual(consistencyAnswer(found), v.consistency);
  else assert.deepEqual([stateAnswer(found.outcome === "spent" ? found : undefined), found.dead], [v.state, v.dead]);
  assert.deepEqual(sdk.toProofFile(found), v.file);
}

const checks: Record<string, (v: Vector) => void> = {
  spends: checkSpend,
  spends_v2: checkSpend,
  files: checkFile,
  files_v2: checkFile,
  bundles(v) {
    const bundle = sdk.verifyBundle(verifierFor(v), fromHex(v.bundle), ANY_AGE);
    const states = bundle.states.map((s) => ({
      state_id: s.stateId,
      answer: stateAnswer(s.outcome === "spent" ? s : undefined),
    }));
    assert.deepEqual(states, v.states);
    assert.equal(toHex(sdk.encodeBundle(bundle, { fromEpoch: v.handovers?.length ?? 0 })), v.bundle);
  },
  states(v) {
    assert.deepEqual(stateAnswer(openState(v.root, v.root_round, v.state_id, fromHex(v.proof)).leaf), v.answer);
  },
  checkpoints(v) {
    const round = verifierFor(v).checkpoint(fromHex(v.checkpoint));
    const { time, nextCommittee, ...rest } = round.header;
    assert.deepEqual({ ...rest, time_ms: time, next_committee: nextCommittee }, v.header);
    assert.equal(round.hash, v.header_hash);
    assert.equal(toHex(round.checkpoint), v.checkpoint);
  },
  consistency(v) {
    assert.deepEqual(consistencyAnswer(verifierFor(v).consistency(fromHex(v.proof))), v.answer);
  },
  confirmations: verifyConfirmation,
  retired(v) {
    assert.deepEqual(sdk.toProofFile(sdk.verifyProofFile(verifierFor(v), v.file, ANY_AGE)), v.file);
  },
  networks(v) {
    new sdk.Verifier(sdk.parseNetwork(v.file));
  },
};

const ERRORS = { invalid: InvalidError, stale: sdk.StaleError, unknown_epoch: sdk.UnknownEpochError };

for (const [file, check] of Object.entries(checks)) {
  describe(`${file}.json`, () => {
    for (const v of vectors(file)) {
      const error = v.needs_refresh ? sdk.NeedsRefreshError : ERRORS[v.error ?? "invalid"];
      test(v.name, () => (v.valid ? check(v) : assert.throws(() => check(v), error)));
    }
  });
}

describe("retired.json, online", () => {
  for (const v of vectors("retired")) {
    test(v.name, () => {
      const take = () => {
        const verifier = verifierFor(v);
        const { claim } = claimOf(verifier, v.file);
        verifier.requireCurrent(claim.kind === "state" ? claim.asOf : claim.to);
      };
      if (v.online) take();
      else assert.throws(take, v.valid || v.needs_refresh ? sdk.StaleError : Error);
    });
  }
});

/** Each prefix of the bytes, the bytes with one more, and the bytes with a bit of each in turn flipped. */
function* alterations(hex: string): Generator<Uint8Array> {
  const bytes = fromHex(hex);
  yield fromHex(`${hex}00`);
  for (let i = 0; i < bytes.length; i++) {
    yield bytes.subarray(0, i);
    yield bytes.map((byte, at) => (at === i ? byte ^ (1 << (i % 8)) : byte));
  }
}

test("no byte of a state proof can change", () => {
  for (const name of ["unspent, two tags match", "spent below a split"]) {
    const v = vector("states", name);
    for (const proof of alterations(v.proof)) {
      assert.throws(() => openState(v.root, v.root_round, v.state_id, proof), InvalidError);
    }
  }
});

test("no byte of a consistency proof, or of the checkpoint in it, can change", () => {
  const v = vector("consistency", "along the right edge");
  const verifier = verifierFor(v);
  for (const proof of alterations(v.proof)) assert.throws(() => verifier.consistency(proof), InvalidError);
});

test("an altered bundle is invalid, unless it now truly speaks of another state", () => {
  const v = vector("bundles", "two states in one bucket");
  const original = sdk.verifyBundle(verifierFor(v), fromHex(v.bundle), ANY_AGE).states.map((s) => s.stateId);
  for (const bytes of alterations(v.bundle)) {
    try {
      const others = sdk
        .verifyBundle(verifierFor(v), bytes, ANY_AGE)
        .states.filter((s) => !original.includes(s.stateId));
      assert.deepEqual(
        others.map((s) => s.outcome),
        ["unspent"],
      );
    } catch (error) {
      assert(error instanceof InvalidError, String(error));
    }
  }
});

test("a file with a value of the wrong kind gives an InvalidError", () => {
  const parsers: [Record<string, unknown>, (file: object) => unknown][] = [
    [JSON.parse(read("network")), sdk.parseNetwork],
    [vector("files", "certified").file, (file) => sdk.verifyProofFile(new sdk.Verifier(network), file)],
  ];
  for (const [file, parse] of parsers) {
    for (const key of Object.keys(file)) {
      for (const junk of [7.5, "x", [7], {}, true]) assert.throws(() => parse({ ...file, [key]: junk }), InvalidError);
    }
  }
  for (const junk of ["", "[]", "null", "{", " ".repeat(sdk.MAX_FILE_BYTES) + read("network")]) {
    assert.throws(() => sdk.parseNetwork(junk), InvalidError);
  }
});

test("a network file must agree with itself", () => {
  const file = JSON.parse(read("network"));
  const changes = [
    ...[{ network: sdk.hashOf("other") }, { round: 1 }, { epoch: 1 }].map((c) => ({
      genesis: { ...file.genesis, ...c },
    })),
    { committee: [...file.committee, file.committee[0]] },
    { committee: file.committee.with(1, file.committee[0]) },
    { round_length: "0s" },
  ];
  for (const change of changes) assert.throws(() => sdk.parseNetwork({ ...file, ...change }), InvalidError);
});

test("files are read as other tools save them", () => {
  const text = `\uFEFF${read("network").replaceAll("\n", "\r\n")}`;
  const shouted = text.replace(/"([0-9a-f]{64})"/g, (_, hex: string) => `"0x${hex.toUpperCase()}"`);
  for (const file of [
    shouted,
    Buffer.from(text),
    Buffer.from(text, "utf16le"),
    Buffer.from(text, "utf16le").swap16(),
  ]) {
    assert.deepEqual(sdk.parseNetwork(file), network);
  }
  for (const [round_length, ms] of Object.entries({ "250ms": 250, "1.5s": 1500, "1m0s": 60_000 })) {
    assert.equal(sdk.parseNetwork({ ...JSON.parse(read("network")), round_length }).roundMs, ms);
  }
});

test("unspent goes stale, and spent does not", () => {
  const verify = (name: string, freshness: sdk.Freshness) =>
    sdk.verifyProofFile(new sdk.Verifier(network), vector("files", name).file, freshness);
  for (const freshness of [{ minRound: 1000 }, { maxAgeMs: Number.MIN_SAFE_INTEGER }, { maxAgeMs: Number.NaN }]) {
    assert.throws(() => verify("unspent", freshness), sdk.StaleError);
    assert.equal(verify("certified", freshness).kind, "state");
  }
});

test("by default, unspent verifies offline for 30 s", (t) => {
  const { file } = vector("files", "unspent");
  const verifier = new sdk.Verifier(network);
  const found = sdk.verifyProofFile(verifier, file, ANY_AGE);
  assert(found.kind === "state");
  const bundle = sdk.encodeBundle({ states: [found] });
  let ageMs = 0;
  t.mock.method(Date, "now", () => found.asOf.header.time + ageMs);
  for (const verify of [
    () => sdk.verifyProofFile(verifier, file),
    () => sdk.verifyBundle(verifier, bundle),
    () => found.asOf.state(found.stateId, found.proof),
  ]) {
    ageMs = 30_000;
    verify();
    ageMs++;
    assert.throws(verify, sdk.StaleError);
  }
});

test("keys travel as PKCS #8, and do not leak into logs", () => {
  const pem = generateKeyPairSync("ed25519").privateKey.export({ type: "pkcs8", format: "pem" }).toString();
  const key = sdk.OwnerKey.fromPem(pem.replaceAll("\n", "\r\n"));
  assert.equal(key.toPem(), pem);
  assert.deepEqual(JSON.parse(JSON.stringify(key)), { publicKey: key.publicKey });
  assert.doesNotMatch(inspect(key, { showHidden: true }), /seed|Uint8Array/);
  const other = generateKeyPairSync("x25519").privateKey.export({ type: "pkcs8", format: "pem" }).toString();
  for (const bad of [other, "not a key"]) assert.throws(() => sdk.OwnerKey.fromPem(bad), InvalidError);
  assert.throws(() => new sdk.OwnerKey(new Uint8Array(64)), InvalidError);
});

test("a P-256 key signs, and cannot be exported", async () => {
  const pem = generateKeyPairSync("ec", { namedCurve: "P-256" }).privateKey.export({ type: "pkcs8", format: "pem" });
  for (const key of [await sdk.P256OwnerKey.generate(), await sdk.P256OwnerKey.fromPem(pem.toString())]) {
    await assert.rejects(crypto.subtle.exportKey("pkcs8", key.keyPair.privateKey));
    const stored = await sdk.P256OwnerKey.fromKeyPair(structuredClone(key.keyPair));
    // Half of ordinary signatures have the wrong R.
    for (let i = 1; i <= 20; i++) {
      const spend = await stored.sign(network.id, sdk.hashOf("source"), sdk.hashOf("payload"), { lastRound: i });
      assert(spend.owner === key.publicKey && sdk.verifySpend(network.id, JSON.parse(JSON.stringify(spend))));
    }
    for (const lastRound of [0, -1, 1.5, 2 ** 53, Number.NaN]) {
      await assert.rejects(key.sign(network.id, network.id, network.id, { lastRound }), InvalidError);
    }
  }
  await assert.rejects(sdk.P256OwnerKey.fromPem(sdk.OwnerKey.generate().toPem()), InvalidError);
});

test("a keystore's signature in DER completes a spend", () => {
  const { privateKey, publicKey } = generateKeyPairSync("ec", { namedCurve: "P-256" });
  const owner = sdk.p256Owner(publicKey.export({ type: "spki", format: "der" }).subarray(-65));
  const unsigned = { owner, source: sdk.hashOf("source"), payload: sdk.hashOf("payload") };
  const der = sign("sha256", sdk.spendMessage(network.id, unsigned), privateKey);
  assert(sdk.verifySpend(network.id, sdk.withP256Signature(network.id, unsigned, der)));
  assert.throws(() => sdk.withP256Signature(network.id, { ...unsigned, lastRound: 9 }, der), InvalidError);
});
