import assert from "node:assert/strict";
import { test } from "node:test";
import { P256OwnerKey } from "../src/node.js";
import type { Store } from "../src/voucher/index.js";
import { Wallet } from "../src/voucher/index.js";
import { Ledger } from "./ledger.js";
import { pay, townOf } from "./vouchers.js";

const never = () => new Promise<never>(() => {});

/** Options whose signal aborts soon. Unlike AbortSignal.timeout, its timer keeps Node running. */
function soon() {
  const controller = new AbortController();
  setTimeout(() => controller.abort(new Error("out of time")), 50);
  return { signal: controller.signal };
}

test("a store that ignores its signal holds up no call", async () => {
  const { person, stranger } = townOf(new Ledger().client(() => {}));
  const [alice, till] = [await person(5, 5), await stranger()];
  for (const method of ["list", "get", "put"] satisfies (keyof Store)[]) {
    const { invoice } = await till.invoice(alice.of(1));
    Object.assign(alice.store, { [method]: never });
    const call = method === "put" ? alice.wallet.sign(invoice, soon()) : Wallet.open(alice, soon());
    await assert.rejects(call, /out of time/);
    Reflect.deleteProperty(alice.store, method);
  }
  await pay(alice.wallet, await till.invoice(alice.of(1)));
});

test("a chip that waits for its user holds up no call, and a call with no signal no other", async () => {
  const { person, stranger } = townOf(new Ledger().client(() => {}));
  const [alice, till, chip] = [await person(5), await stranger(), await P256OwnerKey.generate()];
  const phone = await Wallet.open({ ...alice, chip });
  await pay(phone, await till.invoice(alice.of(1))); // the change is the chip's
  Object.assign(chip, { sign: never });
  const sign = async (options = {}) => phone.sign((await till.invoice(alice.of(1))).invoice, options);
  await assert.rejects(sign(soon()), /out of time/);
  assert.equal(phone.balance(alice.terms), 4);
  void sign();
  await assert.rejects(sign(soon()), /out of time/);
});
