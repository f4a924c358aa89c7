// The browser's entry point on what React Native gives it. This has a file to itself, as it replaces globals.

import assert from "node:assert/strict";
import { test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import * as sdk from "../src/index.js";
import { httpStore, Wallet } from "../src/voucher/index.js";
import { simulated } from "./clock.js";
import { network, vector } from "./vectors.js";
import { MemoryStore, voucherVectors } from "./vouchers.js";

/** It has no `any`, `timeout`, `reason` or `throwIfAborted`. */
class BareSignal extends EventTarget {
  aborted = false;
}

class BareController {
  readonly signal = new BareSignal();

  abort(): void {
    if (this.signal.aborted) return;
    this.signal.aborted = true;
    this.signal.dispatchEvent(new Event("abort"));
  }
}

new Response(""); // Node's fetch loads on first use, and needs the true classes then
Object.assign(globalThis, { AbortController: BareController, AbortSignal: BareSignal });

const certified = sdk.verifyProofFile(new sdk.Verifier(network), vector("files", "certified").file);
assert(certified.kind === "state" && certified.spend);
const { spend, proof, asOf, stateId } = certified;

/** Its gateway answers every call with these bytes, or never. Its responses have no body stream. */
function clientOf(answer?: Uint8Array): sdk.Client {
  globalThis.fetch = (_, init) =>
    new Promise((resolve, reject) => {
      init?.signal?.addEventListener("abort", () => reject(new DOMException("Aborted", "AbortError")));
      const headers = new Headers({ "Content-Type": "application/proto" });
      if (answer) resolve({ ok: true, status: 200, headers, arrayBuffer: async () => answer.buffer } as Response);
    });
  return new sdk.Client(network, { timeoutMs: 2000 });
}

test("a spend is certified", () =>
  simulated(async () => {
    const answer = create(pb.AnswerSchema, { outcome: pb.Outcome.CERTIFIED, proof, checkpoint: asOf.checkpoint });
    const client = clientOf(toBinary(pb.AnswerSchema, answer));
    const result = await client.spend(spend, { signal: new AbortController().signal });
    assert.deepEqual([result.outcome, client.wrongAnswers], ["certified", 0]);
  }));

test("a response that is too large is refused", () =>
  simulated(() => assert.rejects(clientOf(new Uint8Array(5 << 20)).latest(), /too large/)));

test("a read says why it was stopped", () =>
  simulated(async () => {
    const [client, cancel] = [clientOf(), new AbortController()];
    const { signal } = cancel;
    setTimeout(() => cancel.abort(), 100);
    setTimeout(() => client.close(), 200);
    await Promise.all([
      assert.rejects(client.lookup(stateId, { signal }), /was cancelled/),
      assert.rejects(client.latest({ signal }), /was cancelled/),
      assert.rejects(client.lookup(stateId), /was closed/),
    ]);
  }));

test("a wallet opens from an HTTP store, and issues into it, with no WebCrypto but random numbers", async (t) => {
  t.mock.getter(Object.getPrototypeOf(crypto), "subtle", () => undefined);
  const { records } = MemoryStore.ofVectors();
  globalThis.fetch = async (url, init) => {
    const name = String(url).replace("store/", "");
    if (init?.method === "PUT") records.set(name, init.body as Uint8Array);
    const body = records.get(name) ?? new TextEncoder().encode([...records.keys()].join("\n"));
    const headers = new Headers({ "Content-Type": "application/octet-stream" });
    return { status: init?.method === "GET" ? 200 : 204, headers, arrayBuffer: async () => body.buffer } as Response;
  };
  const client = new sdk.Client(sdk.parseNetwork(JSON.stringify(voucherVectors.network)));
  const options = { signal: new AbortController().signal };
  const open = () =>
    Wallet.open({ client, seed: sdk.fromHex(voucherVectors.wallet.seed), store: httpStore("store") }, options);
  const value = { issuer: voucherVectors.wallet.issuer, text: "é", lapses: 0, amount: 5 };
  await (await open()).issue(value, 2, options);
  const wallet = await open();
  assert.deepEqual([wallet.vouchers().length, wallet.balance(value)], [3, 10]);
});
