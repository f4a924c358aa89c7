// Vouchers for wallets, tills and issuers. docs/tasks/take-payments.md is the guide, and docs/reference/voucher-format.md gives every byte.
//
// Keelstone sees only hashes, so these rules are all the clients'. The invariants:
//
// - A state's ID covers its terms and amount, so no state can pass for two vouchers.
// - Value moves only in a deal, which commits or aborts as a whole, and never does both.
// - Of one seed's payments of one bill, at most one commits.
// - A deal is in the wallet's store before any signature that could bind a voucher to it leaves.
// - A record leaves the store only on a proof, and after what follows from it is stored.
//   So an old record that comes back costs a lookup, and loses nothing.
// - A spend is sent only by a call that names its payment, and never by `sync`.
// - An issuer credits only serials that its books issued, and what was paid to an account before the lapse.

export { VoucherError, type VoucherErrorCode } from "./errors.js";
export type { Voucher } from "./history.js";
export { browserStore } from "./indexeddb.js";
export { MAX_ISSUE } from "./issuer.js";
export { type Chip, newSeed } from "./keys.js";
export { type Link, parseLink } from "./link.js";
export { type Invoice, parseInvoice } from "./parse.js";
export { admit, type Gate, type Pass, verifyPass } from "./pass.js";
export type { Receipt } from "./receipts.js";
export type { Sale } from "./sale.js";
export { type HttpStoreOptions, httpStore, type Store } from "./store.js";
export type { Tally } from "./tally.js";
export {
  amountOf,
  MAX_AMOUNT,
  MAX_HISTORY,
  MAX_LEGS,
  MAX_SIZE,
  MAX_TEXT,
  sameTerms,
  sameValue,
  type Terms,
  type Value,
} from "./terms.js";
export { verifyVoucher } from "./verify.js";
export { Wallet, type WalletConfig } from "./wallet.js";
