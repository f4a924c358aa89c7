// A client that knows of five replacements, against gateways that serve the files of retired.json.

import assert from "node:assert/strict";
import { test } from "node:test";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import * as sdk from "../src/index.js";
import { fromHex } from "../src/index.js";
import { claimOf } from "../src/verify/file.js";
import { simulated } from "./clock.js";
import { respond } from "./gateways.js";
import { network, vector } from "./vectors.js";

const fileOf = (name: string) => vector("retired", name).file as unknown as Required<sdk.ProofFile>;
const newest = fileOf("the newest epoch");
const old = fileOf("no signer still sits");
const forged = fileOf("forged by five retired keys");
const span = fileOf("consistency, once two signers still sit");
const handover = fileOf("an earlier handover");

const HEADER_DIGITS = 2 * 221;
const path = fileOf("a history path").history_path;
/** The true consistency proof from round 2 to round 4, which ends epoch 0. */
const toHandover = `${old.checkpoint.slice(0, HEADER_DIGITS)}${handover.checkpoint}0${path.length}${path.join("")}`;

/** A stream of one round, in Connect's framing. */
function streamOf(checkpoint: Uint8Array): Response {
  const frame = (flags: number, body: Uint8Array) => [flags, 0, 0, body.length >> 8, body.length & 0xff, ...body];
  const round = toBinary(pb.RoundSchema, create(pb.RoundSchema, { checkpoint }));
  const body = Uint8Array.from([...frame(0, round), ...frame(2, Buffer.from("{}"))]);
  return new Response(body, { headers: { "Content-Type": "application/connect+proto" } });
}

/** Its gateway has `latest` as the newest round, and `second` as round 2. */
function clientOf(latest: typeof old, second: typeof old, allows = () => true): sdk.Client {
  const checkpoint = fromHex(latest.checkpoint);
  const serve: Record<string, (request: Uint8Array) => Response> = {
    Lookup: () => respond(pb.AnswerSchema, { outcome: pb.Outcome.SPENT, checkpoint, proof: fromHex(latest.proof) }),
    Prove() {
      const { claim } = claimOf(new sdk.Verifier(network), latest);
      assert(claim.kind === "state");
      return respond(pb.ProveResponseSchema, { bundle: sdk.encodeBundle({ states: [claim] }) });
    },
    GetHandovers: () => respond(pb.GetHandoversResponseSchema, {}),
    Status: () => respond(pb.StatusResponseSchema, { latest: { checkpoint } }),
    WatchRounds: () => streamOf(fromHex(second.checkpoint)),
    GetRound(request) {
      const numbered = fromBinary(pb.GetRoundRequestSchema, request).round !== undefined;
      return respond(pb.RoundSchema, { checkpoint: numbered ? fromHex(second.checkpoint) : checkpoint });
    },
    Consistency(request) {
      const { from, to } = fromBinary(pb.ConsistencyRequestSchema, request);
      const toItself = `${second.checkpoint.slice(0, HEADER_DIGITS)}${second.checkpoint}00`;
      const proof = to === 4n ? toHandover : from === to ? toItself : span.proof;
      return respond(pb.ConsistencyResponseSchema, { proof: fromHex(proof) });
    },
  };
  const platform: sdk.Platform = {
    async fetch(url, init) {
      const method = serve[String(url).split("/").at(-1) ?? ""];
      if (!allows()) return Response.json({ code: "resource_exhausted" }, { status: 429 });
      return method?.(init?.body as Uint8Array) ?? new Response(null, { status: 204 });
    },
    openSocket: () => assert.fail("no stream is opened"),
    neverSent: () => false,
    close() {},
  };
  const client = new sdk.Client(network, { platform, timeoutMs: 1500, maxAgeMs: Infinity });
  for (const packed of newest.handovers) client.verifier.learn(fromHex(packed));
  return client;
}

test("a finished epoch gives no answer", () =>
  simulated(async () => {
    const client = clientOf(forged, forged);
    const calls = [client.lookup(forged.state_id), client.latest(), client.status()];
    await Promise.all(calls.map((call) => assert.rejects(call, /epoch 5 has begun/)));
  }));

const readsOfRound2: Record<string, (client: sdk.Client) => Promise<sdk.CertifiedRound | undefined>> = {
  round: (client) => client.round(2),
  consistency: async (client) => (await client.consistency(2, 2)).to,
  watchRounds: async (client) => (await client.watchRounds(2).next()).value ?? undefined,
};
for (const [name, read] of Object.entries(readsOfRound2)) {
  test(`${name} reads an old round only through a history path`, () =>
    simulated(async () => {
      assert.deepEqual((await read(clientOf(newest, old)))?.checkpoint, fromHex(old.checkpoint));
      await assert.rejects(read(clientOf(newest, forged)), sdk.BadAnswerError);
    }));

  test(`${name} reads an old round at the rate limit`, () =>
    simulated(async () => {
      let allowedAt = 0;
      function allows() {
        if (performance.now() < allowedAt) return false;
        allowedAt = performance.now() + 500;
        return true;
      }
      assert.deepEqual((await read(clientOf(newest, old, allows)))?.checkpoint, fromHex(old.checkpoint));
    }));
}

test("refresh proves a true file again", async () => {
  const client = clientOf(newest, old);
  for (const [before, after] of [
    [old, newest],
    [span, fileOf("consistency, with a history path")],
  ] as const) {
    assert.throws(() => sdk.verifyProofFile(client.verifier, before), sdk.NeedsRefreshError);
    assert.deepEqual(await client.refresh(JSON.stringify(before)), after);
  }
});

test("refresh keeps a spend's history path, which outlasts any votes", async () => {
  const file = fileOf("a history path");
  assert.deepEqual(await clientOf(newest, old).refresh(JSON.stringify(file)), file);
});

test("refresh does not mend a forged file", async () => {
  await assert.rejects(clientOf(newest, old).refresh(forged), sdk.AnswerDiffersError);
});
