import type { Client } from "../client/client.js";
import type { CallOptions } from "../client/options.js";
import type { CertifiedRound } from "../verify/verifier.js";
import type { Holdings } from "./holdings.js";
import type { Keys } from "./keys.js";
import type { Prover } from "./prover.js";
import type { Records } from "./records.js";

/** The parts of one wallet, which its users do not see. */
export interface Core {
  readonly client: Client;
  readonly keys: Keys;
  readonly records: Records;
  readonly holdings: Holdings;
  readonly prover: Prover;
}

/** Fetches the newest round, and frees the vouchers of the offers that it ends. */
export async function latest(
  { client, holdings: { reservations } }: Core,
  options: CallOptions,
): Promise<CertifiedRound> {
  const round = await client.latest(options);
  for (const offer of reservations) if (offer.lastRound <= round.header.round) reservations.delete(offer);
  return round;
}
