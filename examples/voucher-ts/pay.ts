// The payer's side of a sale.

import { type LookupResult, type SpendResult, toProofFile } from "@keelstone/sdk";
import type { Invoice, Order } from "./backup.js";
import { INVOICE_ROUNDS, nameOf } from "./invoice.js";
import { checkOutput, idOf, next, sum, surrenderPayload, transferPayload, type Voucher } from "./voucher.js";
import { refresh, type Wallet, WalletError } from "./wallet.js";

const payloadOf = ({ holding, invoice, outputs }: Order) =>
  outputs ? transferPayload(holding, outputs) : surrenderPayload(holding, invoice.owner);

const payeesShare = ({ holding, outputs }: Order) => outputs?.[0] ?? holding;

const belongingTo = <T extends { invoice: Invoice }>(invoice: Invoice, list: T[]): T[] =>
  list.filter((item) => nameOf(item.invoice) === nameOf(invoice));

/**
 * Spends as many vouchers as it takes, and keeps the change from the last. It returns all of the invoice's vouchers,
 * and calling it again pays only what is missing. Several spends are not atomic, so after an error `paidFor` may have a
 * part of the amount: pay again, or ask for that back.
 */
export async function pay(wallet: Wallet, invoice: Invoice): Promise<Voucher[]> {
  await plan(wallet, invoice, false);
  return send(wallet, invoice);
}

/**
 * Gives up whole vouchers, for an invoice of this wallet's own. Take the results to the issuer's `renew`, which pays the
 * invoice with one that has a short history.
 */
export async function surrender(wallet: Wallet, invoice: Invoice): Promise<Voucher[]> {
  await plan(wallet, invoice, true);
  return send(wallet, invoice);
}

export function paidFor(wallet: Wallet, invoice: Invoice): Voucher[] {
  return belongingTo(invoice, wallet.records.paid).map(({ voucher }) => voucher);
}

/**
 * Finds out what became of the open orders, and sends none: their sales may have been abandoned. A voucher comes back
 * once its spend is proved dead. If the spend got through, `paidFor` has the proof, to claim the goods or a refund.
 */
export async function settle(wallet: Wallet): Promise<void> {
  const { client } = wallet.mint;
  const failures = await concludeAll(wallet, wallet.records.orders, ({ holding }) => client.lookup(idOf(holding)));
  const failure = failures.find(({ code }) => code !== "lapsed");
  if (failure) throw failure;
}

/** Makes all the orders that an invoice still needs, or none. */
async function plan(wallet: Wallet, invoice: Invoice, surrendering: boolean): Promise<void> {
  const [{ client }, { held, orders, paid }] = [wallet.mint, wallet.records];
  const [{ owner }, { lastRound }] = [checkOutput(invoice), invoice];
  const limit = (await client.latest()).header.round + 2 * INVOICE_ROUNDS;
  if (!Number.isInteger(lastRound) || lastRound < 1 || lastRound > limit) {
    throw new Error("the invoice must lapse soon, or its payee could tie the vouchers up");
  }
  let owed = invoice.amount - sum(belongingTo(invoice, paid)) - sum(belongingTo(invoice, orders).map(payeesShare));
  if (owed > wallet.balance) throw new Error(`cannot pay ${owed} out of ${wallet.balance}`);
  const planned: Order[] = [];
  for (const [i, one] of held.entries()) {
    if (owed <= 0) break;
    const { amount } = one.holding;
    const outputs = [{ owner, amount: Math.min(owed, amount) }];
    if (owed < amount) outputs.push({ owner: wallet.owner, amount: amount - owed });
    const order: Order = { ...one, invoice: { ...invoice }, ...(!surrendering && { outputs }) };
    // A restored wallet holds vouchers that are gone. To find that out by spending would pay a part, for nothing.
    const state = await client.lookup(idOf(one.holding));
    if (state.outcome === "spent" && state.payload !== payloadOf(order)) {
      held.splice(i, 1);
      await wallet.save();
      throw new WalletError("conflict");
    }
    planned.push({ ...order, voucher: await refresh(client, one.voucher) });
    owed -= amount;
  }
  held.splice(0, planned.length);
  orders.push(...planned);
}

/** Makes one invoice's spends. One that is sent again binds the same payload. */
async function send(wallet: Wallet, invoice: Invoice): Promise<Voucher[]> {
  await saveOrders(wallet); // before any spend leaves, or a crash would lose its change
  const [failure] = await concludeAll(wallet, belongingTo(invoice, wallet.records.orders), (order) =>
    wallet.spend(wallet.keyOf(order.nonce), order.holding.source, payloadOf(order), invoice.lastRound),
  );
  if (failure) throw failure;
  return paidFor(wallet, invoice);
}

const saveOrders = (wallet: Wallet) =>
  wallet.save().catch((cause) => Promise.reject(new WalletError("unsettled", cause)));

/** Returns the failures, with those first that leave an order open. */
async function concludeAll(
  wallet: Wallet,
  orders: Order[],
  ask: (order: Order) => Promise<SpendResult | LookupResult>,
) {
  const failures: WalletError[] = [];
  for (const order of [...orders]) {
    try {
      const code = conclude(wallet, order, await ask(order));
      if (code) failures.push(new WalletError(code));
    } catch (cause) {
      failures.unshift(new WalletError("unsettled", cause));
    }
  }
  await saveOrders(wallet);
  return failures;
}

/** Closes an order if a proof shows how it ended. Nothing less will do: whoever has seen a signature can send it. */
function conclude(wallet: Wallet, order: Order, state: SpendResult | LookupResult): "lapsed" | "conflict" | undefined {
  const [{ held, orders, paid }, { invoice, outputs, ...from }] = [wallet.records, order];
  if (state.outcome === "refused" || state.outcome === "unknown") throw new Error(`${state.outcome}: ${state.reason}`);
  const unspent = state.outcome === "expired" || state.outcome === "unspent";
  if (unspent && state.asOf.header.round < invoice.lastRound) throw new Error("its signature is still alive");
  orders.splice(orders.indexOf(order), 1);
  if (unspent) {
    held.push(from);
    return "lapsed";
  }
  if (state.payload !== payloadOf(order)) return "conflict";
  const [{ voucher, holding }, proof] = [from, toProofFile(state)];
  const share = (taken: number): Voucher =>
    outputs
      ? { ...voucher, transfers: [...voucher.transfers, { outputs, taken, proof }] }
      : { ...voucher, surrender: { to: invoice.owner, proof } };
  paid.push({ invoice, amount: payeesShare(order).amount, voucher: share(0) });
  outputs?.forEach(({ owner }, taken) => {
    if (owner === wallet.owner) wallet.keep({ voucher: share(taken), holding: next(holding, outputs, taken) });
  });
  return undefined;
}
