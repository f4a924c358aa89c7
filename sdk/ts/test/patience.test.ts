// Gateways that lie or limit, and connections that die, on a simulated clock.

import assert from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { Gateway, webPlatform } from "../src/carriers/gateway.js";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import * as sdk from "../src/index.js";
import { pause } from "../src/time.js";
import { simulated, sleep } from "./clock.js";
import { respond } from "./gateways.js";
import { network, vector } from "./vectors.js";

const certified = sdk.verifyProofFile(new sdk.Verifier(network), vector("files", "certified").file);
assert(certified.kind === "state" && certified.spend);
const { spend, proof, asOf } = certified;

const never = (init?: RequestInit) =>
  new Promise<Response>((_, reject) => init?.signal?.addEventListener("abort", () => reject(init.signal?.reason)));

function streamOf(checkpoint: Uint8Array): Response {
  const round = toBinary(pb.RoundSchema, create(pb.RoundSchema, { checkpoint }));
  const body = Uint8Array.from([0, 0, 0, round.length >> 8, round.length & 0xff, ...round]);
  return new Response(body, { headers: { "Content-Type": "application/connect+proto" } });
}

type Serve = (method: string, port: string, init?: RequestInit) => Response | Promise<Response>;

function clientOf(gateways: number, serve: Serve, more: Partial<sdk.Platform> = {}): sdk.Client {
  const platform: sdk.Platform = {
    async fetch(url, init) {
      const { pathname, port } = new URL(String(url));
      if (pathname === "/ping") return new Response(null, { status: 204 });
      return serve(pathname.split("/").at(-1) ?? "", port, init);
    },
    openSocket: () => assert.fail("no stream is opened"),
    neverSent: () => false,
    close() {},
    ...more,
  };
  const urls = Array.from({ length: gateways }, (_, i) => `http://127.0.0.1:${i + 1}`);
  return new sdk.Client(network, { platform, gateways: urls, maxAgeMs: Infinity });
}

test("one liar does not end a watch while rounds are paused", () =>
  simulated(async () => {
    const client = clientOf(2, (_, port, init) => {
      if (port === "1") return streamOf(Uint8Array.of(1));
      return performance.now() < 60_000 ? never(init) : streamOf(asOf.checkpoint);
    });
    assert.equal((await client.watchRounds(asOf.header.round).next()).value?.hash, asOf.hash);
    client.close();
  }));

test("a watch hangs up on a round that is too large, and not on many that are small", async () => {
  const MiB = 1 << 20;
  const takenOf = async (messageBytes: number) => {
    const message = new Uint8Array(5 + messageBytes);
    new DataView(message.buffer).setUint32(1, messageBytes);
    let sent = 0;
    const body = new ReadableStream<Uint8Array>({
      pull(out) {
        if (sent >= 16 * MiB) return out.close();
        const at = sent % message.length;
        const chunk = message.subarray(at, at + (at < 6 ? 3 : 1 << 16)); // lengths arrive in pieces too
        sent += chunk.length;
        out.enqueue(chunk);
      },
    });
    const headers = { "Content-Type": "application/connect+proto" };
    const platform = { ...webPlatform, fetch: async () => new Response(body, { headers }) };
    const rounds = new Gateway("http://127.0.0.1:1", undefined, platform).rpc.watchRounds({});
    // A message of zeros is no round, so each is given one long field.
    message.set(
      [0x7a, ...[0, 7, 14].map((shift) => 0x80 | (((messageBytes - 5) >> shift) & 0x7f)), (messageBytes - 5) >> 21],
      5,
    );
    await assert.rejects(async () => {
      for await (const _ of rounds);
    });
    return sent;
  };
  assert.ok((await takenOf(12 * MiB)) < MiB);
  assert.ok((await takenOf(MiB)) >= 16 * MiB);
});

test("a handover that is repeated is verified once", () => {
  const file = vector("retired", "the newest epoch").file as unknown as Required<sdk.ProofFile>;
  const timeOf = (handovers: readonly string[]) => {
    const before = process.cpuUsage();
    sdk.verifyProofFile(new sdk.Verifier(network), { ...file, handovers }, { maxAgeMs: Infinity });
    return process.cpuUsage(before).user;
  };
  const once = timeOf(file.handovers);
  assert(timeOf(Array(300).fill(file.handovers).flat()) < 50 * once);
});

for (const arrives of [true, false]) {
  test(`a call whose connection dies ${arrives ? "after" : "before"} the spend has left gets its proof`, () =>
    simulated(async () => {
      const answer = (outcome: pb.Outcome) => respond(pb.AnswerSchema, { outcome, proof, checkpoint: asOf.checkpoint });
      let spends = 0;
      const client = clientOf(1, (method, _, init) => {
        if (method === "Spend") return spends++ === 0 ? never(init) : answer(pb.Outcome.CERTIFIED);
        return arrives ? answer(pb.Outcome.SPENT) : respond(pb.AnswerSchema, { outcome: pb.Outcome.UNSPENT });
      });
      assert.equal((await client.spend(spend, { timeoutMs: 8000 })).outcome, "certified");
      assert.equal(spends, arrives ? 1 : 2);
    }));
}

test("most of a burst of calls goes by HTTPS", () =>
  simulated(async () => {
    let byDatagram = 0;
    const answer = { outcome: pb.Outcome.CERTIFIED, proof, checkpoint: asOf.checkpoint };
    const datagrams: sdk.Platform["datagrams"] = (_, { report }) => {
      byDatagram++;
      report({ kind: "ready", roundTripMs: 10 });
      return { send: () => report({ kind: "reply", reply: { ...answer, acceptance: undefined } }) };
    };
    const client = clientOf(1, () => sleep(100).then(() => respond(pb.AnswerSchema, answer)), { datagrams });
    await Promise.all(Array.from({ length: 50 }, () => client.spend(spend)));
    await client.spend(spend);
    assert.equal(byDatagram, 32 + 1);
  }));

test("a pause leaves no listener", async (t) => {
  const [added, removed] = (["addEventListener", "removeEventListener"] as const).map((call) =>
    t.mock.method(AbortSignal.prototype, call),
  );
  await pause(1, new AbortController().signal);
  assert.equal(removed?.mock.callCount(), added?.mock.callCount());
});
