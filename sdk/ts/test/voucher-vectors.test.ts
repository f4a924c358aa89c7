import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, encodeSpend, fromHex, parseNetwork, toHex, UnknownEpochError, Verifier } from "../src/index.js";
import { accountIn, accountOwner } from "../src/voucher/account.js";
import { Facts } from "../src/voucher/deal.js";
import { encodePayment, saleId } from "../src/voucher/encode.js";
import { parseInvoice, VoucherError, verifyVoucher } from "../src/voucher/index.js";
import { Keys } from "../src/voucher/keys.js";
import { parsePayment, parseVoucher } from "../src/voucher/parse.js";
import { Priority } from "../src/voucher/priority.js";
import { checkPayment } from "../src/voucher/prover.js";
import { Kind, Records } from "../src/voucher/records.js";
import { voucherVectors as file, MemoryStore } from "./vouchers.js";

const network = parseNetwork(JSON.stringify(file.network));

const readers = {
  async vouchers(data: Uint8Array) {
    const { issuer: _, ...shown } = verifyVoucher(new Verifier(network), file.issuer, data);
    return shown;
  },
  async invoices(data: Uint8Array) {
    const { sale, price, goods, lastRound, account } = parseInvoice(data);
    return { sale, price: price.amount, goods: goods?.amount ?? 0, last_round: lastRound, account: account ?? "" };
  },
  async payments(data: Uint8Array) {
    const p = parsePayment(data);
    await checkPayment({ client: new Client(network), proved: new Facts(), priority: new Priority() }, p, [], {});
    assert.deepEqual(encodePayment(p), data);
    const spends = p.spends.map((spend) => toHex(encodeSpend(spend)));
    return { deal: toHex(p.deal.bytes), redeemed_for: accountIn(p.bill.payee) ?? "", sale: saleId(p.bill), spends };
  },
};

for (const kind of ["vouchers", "invoices", "payments"] as const) {
  test(`the shared vectors of ${kind}`, async () => {
    for (const { name, data, error, shows } of file[kind]) {
      const reading = readers[kind](fromHex(data));
      if (error) await assert.rejects(reading, { code: error }, name);
      else assert.deepEqual(await reading, shows, name);
    }
  });

  test(`damaged ${kind} give only the SDK's own errors`, async () => {
    const data = fromHex(file[kind][0]?.data);
    for (let at = 0; at < data.length; at += 23) {
      await assert.rejects(readers[kind](data.subarray(0, at)), VoucherError);
      await readers[kind](data.with(at, 255)).catch((error) =>
        assert(error instanceof VoucherError || error instanceof UnknownEpochError, error),
      );
    }
  });
}

test("a seed gives the same keys and records as in Go", async () => {
  const { seed, issuer, nonce, owner, account, records: sealed } = file.wallet;
  const keys = new Keys(fromHex(seed), network.id);
  assert.deepEqual([keys.issuer, keys.receiver(nonce), toHex(keys.derive("account"))], [issuer, owner, account]);
  assert.equal(keys.guard(nonce).publicKey, file.wallet.guard);
  assert.equal(keys.marked(nonce, accountOwner("Shop")), file.wallet.marked);
  const records = new Records(keys, MemoryStore.ofVectors());
  const [payment, voucher] = await Promise.all(Object.keys(sealed).map((name) => records.get(name, {})));
  assert(payment && voucher);
  assert.deepEqual(
    [records.paymentName(Kind.open, parsePayment(payment)), records.voucherName(parseVoucher(voucher).history)],
    Object.keys(sealed),
  );
});
