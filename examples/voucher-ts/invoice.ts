// The payee's side of a sale.

import { randomBytes } from "node:crypto";
import { toHex } from "@keelstone/sdk";
import type { Invoice } from "./backup.js";
import { check, checkOutput, idOf, ownerOf, sum, type Voucher } from "./voucher.js";
import { type Wallet, WalletError } from "./wallet.js";

/** How long an invoice can be paid, and so how long an abandoned payment ties its vouchers up. */
export const INVOICE_ROUNDS = 60;

/** Several texts name one invoice. This is the text that compares with ===. */
export const nameOf = ({ owner, amount, lastRound }: Invoice): string => `${ownerOf(owner)} ${amount} ${lastRound}`;

/** Begins a sale. */
export async function newInvoice(wallet: Wallet, amount: number): Promise<Invoice> {
  const lastRound = (await wallet.mint.client.latest()).header.round + INVOICE_ROUNDS;
  await wallet.save(); // a new wallet's key must be on disk before anyone pays it
  const nonce = toHex(randomBytes(32));
  const invoice = { ...checkOutput({ owner: wallet.keyOf(nonce).publicKey, amount }), lastRound, nonce };
  wallet.unpaid.set(nameOf(invoice), true);
  return invoice;
}

/** Ends a sale. Call it before you refund a part, or that part could still count towards the goods. */
export function cancel(wallet: Wallet, invoice: Invoice): void {
  wallet.unpaid.set(nameOf(invoice), false);
}

/**
 * Checks vouchers offline, and keeps all or none. Release the goods if it resolves, which it does once for an invoice.
 * So pass the invoice of the sale in hand, and never one that the customer brings. After a WalletError it has kept them.
 */
export async function receive(wallet: Wallet, invoice: Invoice, vouchers: Voucher[]): Promise<void> {
  const [{ client, issuer }, { nonce }] = [wallet.mint, invoice];
  const owner = wallet.keyOf(nonce).publicKey;
  if (ownerOf(invoice.owner) !== owner) throw new Error("the invoice is not this wallet's");
  const checked = vouchers.map((voucher) => ({ voucher, holding: check(client.verifier, issuer, voucher), nonce }));
  if (checked.some(({ voucher, holding }) => holding.owner !== owner || voucher.surrender)) {
    throw new Error("a voucher does not pay this invoice");
  }
  for (const held of checked) wallet.keep(held);
  await wallet.save();
  const paid = sum([...new Map(checked.map(({ holding }) => [idOf(holding), holding])).values()]);
  const unpaid = wallet.unpaid.get(nameOf(invoice));
  if (unpaid === undefined) throw new WalletError("doubtful");
  if (!unpaid) throw new WalletError("closed");
  if (paid < invoice.amount) throw new WalletError("short");
  wallet.unpaid.set(nameOf(invoice), false);
}
