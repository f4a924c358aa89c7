import type { Client } from "../client/client.js";
import type { CallOptions } from "../client/options.js";
import type { CertifiedRound } from "../verify/verifier.js";
import type { Allowance } from "./burst.js";
import type { Facts } from "./deal.js";
import type { History } from "./history.js";
import type { Holdings } from "./holdings.js";
import type { Inquiry } from "./inquiry.js";
import type { Keys } from "./keys.js";
import type { Priority } from "./priority.js";
import type { Records } from "./records.js";
import type { Shelf } from "./shelf.js";

/** The parts of one wallet, which its users do not see. */
export interface Core {
  readonly client: Client;
  readonly keys: Keys;
  readonly records: Records;
  readonly holdings: Holdings;
  /** The cache of its inquiries. */
  readonly proved: Facts;
  /** The dates of rounds that it has fetched, in Unix milliseconds. */
  readonly dates: Map<number, number>;
  readonly priority: Priority;
  readonly allowance: Allowance;
}

/** A wallet during one `sync`. */
export interface Reconciliation extends Core {
  readonly options: CallOptions;
  readonly own: Shelf;
  /** The wallet's own store, and then its backup if the call has one. */
  readonly stores: Shelf[];
  /**
   * The vouchers, by name, that are not in every store and that the wallet
   * does not hold: those of the backup, those of a chip that it lacks, and the unsure ones.
   */
  readonly strays: Map<string, History>;
  readonly inquiry: Inquiry;
}

/** Fetches the newest round, and frees the vouchers of the offers that it ends. */
export async function latest(
  { client, proved, holdings: { reservations } }: Core,
  options: CallOptions,
): Promise<CertifiedRound> {
  const round = await client.latest(options);
  proved.reach(round.header);
  for (const offer of reservations) if (offer.lastRound <= round.header.round) reservations.delete(offer);
  return round;
}
