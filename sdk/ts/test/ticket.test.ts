import assert from "node:assert/strict";
import { test } from "node:test";
import {
  fromHex,
  gateOf,
  hashOf,
  InvalidError,
  isUsableOwner,
  OwnerKey,
  P256OwnerKey,
  parseSpend,
  Ticket,
  toHex,
} from "../src/index.js";
import { askPhone } from "../src/ticket.js";
import { read } from "./vectors.js";

interface Vectors {
  network: string;
  private_seed: string;
  source: string;
  cases: { name: string; valid: boolean; request: string; gate: string; step: number; answer: string; spend: string }[];
}

const { network, source, private_seed, cases }: Vectors = JSON.parse(`${read("scans")}`);
const key = new OwnerKey(fromHex(private_seed));
const ticket = new Ticket(network, key, source);

// The Go SDK plays the same vectors, as reader and as phone, so either can scan the other.
for (const c of cases) {
  test(`a scan's request: ${c.name}`, async () => {
    const request = fromHex(c.request);
    if (!c.valid) return assert.rejects(ticket.answer(request), InvalidError);
    assert.deepEqual([gateOf(request), toHex(await ticket.answer(request))], [c.gate, c.answer]);
    const spend = parseSpend(fromHex(c.spend));
    const ask = (asked: Uint8Array) => {
      assert.equal(toHex(asked), c.request);
      return fromHex(c.answer);
    };
    assert.deepEqual(
      await askPhone({ owner: key.publicKey, source, ask }, network, c.step, spend.source, spend.payload),
      spend,
    );
  });
}

test("a reader cannot have a transfer signed", async () => {
  const phone = { owner: key.publicKey, source, ask: (request: Uint8Array) => ticket.answer(request) };
  const text = (payload: string) => Buffer.from(payload).toString("hex");
  const scan = text("sixteen letters!receipts12345678");
  await askPhone(phone, network, 0, source, scan);
  for (const [step, state, payload] of [
    [0, source, hashOf("to the reader")],
    [0, source, text("sixteen letters!transfer12345678")],
    [0, hashOf("another ticket"), scan],
    [1, hashOf("another ticket"), scan],
    [256, source, scan],
  ] as const) {
    await assert.rejects(askPhone(phone, network, step, state, payload), InvalidError);
  }
  await assert.rejects(askPhone({ ...phone, ask: () => Uint8Array.of(1) }, network, 0, source, scan), InvalidError);
});

test("an owner is usable only if it is a real key", async () => {
  for (const owner of [key.publicKey, `0x${key.publicKey.toUpperCase()}`, (await P256OwnerKey.generate()).publicKey]) {
    assert(isUsableOwner(owner), owner);
  }
  const zeros = "00".repeat(31);
  const [smallOrder, offTheCurve, notCanonical] = [`01${zeros}`, `02${zeros}`, `f0${"ff".repeat(30)}7f`];
  for (const owner of [
    "",
    "beef",
    `00${zeros}`,
    `0000${zeros}`,
    smallOrder,
    offTheCurve,
    notCanonical,
    `02${zeros}01`,
  ]) {
    assert(!isUsableOwner(owner), owner);
  }
});
