import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Client } from "./client/client.js";
import type { CallOptions } from "./client/options.js";
import type { Certified, Conflict, Expired, Refused, Unknown } from "./client/result.js";
import { fromHex, HASH_BYTES, type Hash, parseHash, toHex } from "./verify/bytes.js";
import { check } from "./verify/errors.js";
import { type Spend, stateId, verifySpend } from "./verify/spend.js";

/**
 * A durable set of the scans that were begun and not finished. In a database it is a table with one column: `add` is an
 * INSERT, and `take` a DELETE that counts its rows.
 */
export interface Scans {
  /** Resolves once the name would survive a power cut. */
  add(name: string): Promise<void>;
  /** Durably removes a name, and says whether it was there. Of several calls at once, only one may say true. */
  take(name: string): Promise<boolean>;
}

/** An OwnerKey, a P256OwnerKey, or your own object that asks the holder's phone to sign. */
export interface TicketKey {
  readonly publicKey: string;
  sign(network: Hash, source: Hash, payload: Hash): Spend | Promise<Spend>;
}

/** Open only for "admit". After "undecided", scan again. */
export type Decision =
  | { readonly verdict: "undecided"; readonly result: Expired | Refused | Unknown }
  | {
      readonly verdict: "admit" | "used";
      /**
       * The gate whose scan the ticket is bound to, if any. If that gate has other scans, and left the ticket undecided,
       * it will still admit it. A holder can put any name here.
       */
      readonly gate: string | undefined;
      readonly result: Certified | Conflict;
    };

/** The part of a payload that holds the name, padded with zeros. The rest is random. */
const NAME_BYTES = 16;
const VALID_NAME = /^[ -~]{1,16}$/;

/**
 * Admits each ticket once.
 *
 * "certified" alone must not open a gate: the same spend is certified every time that it is sent. So each scan spends
 * the ticket to a new random payload, and records that payload before sending it. The network binds the ticket to one
 * payload for ever, and the gate opens for whoever removes that payload's record. That can happen only once. It need
 * not be the scan that made the record, so after a timeout or a crash the holder just scans again.
 */
export class Gate {
  readonly #client: Client;
  readonly #name: string;
  readonly #scans: Scans;

  /** Gates that share their scans can finish each other's. Others can only say where a ticket was used, by its name. */
  constructor(client: Client, name: string, scans: Scans) {
    if (!VALID_NAME.test(name)) throw new TypeError("a gate's name must be 1 to 16 printable ASCII characters");
    this.#client = client;
    this.#name = name;
    this.#scans = scans;
  }

  /**
   * Spends the ticket that key and source make up. The caller has checked that this state is a ticket for this
   * entrance. If it throws, treat the ticket as undecided.
   */
  async admit(key: TicketKey, source: Hash, options: CallOptions = {}): Promise<Decision> {
    const spend = await this.#sign(key, parseHash(source, "the source"));
    // With the state ID, or a holder could bind a second ticket to the payload of an unfinished scan.
    const scanName = (payload: Hash) => `${stateId(spend.owner, spend.source)}-${payload}`;
    await this.#scans.add(scanName(spend.payload));
    const result = await this.#client.spend(spend, options);
    // The record stays, as even a refused spend can be certified later.
    if (result.outcome !== "certified" && result.outcome !== "conflict") return { verdict: "undecided", result };
    // Only tidying: this payload can never be bound.
    if (result.outcome === "conflict") await this.#scans.take(scanName(spend.payload)).catch(() => {});
    const first = await this.#scans.take(scanName(result.payload));
    return { verdict: first ? "admit" : "used", gate: nameIn(result.payload), result };
  }

  async #sign(key: TicketKey, source: Hash): Promise<Spend> {
    const bytes = randomBytes(HASH_BYTES).fill(0, 0, NAME_BYTES);
    bytes.set(utf8ToBytes(this.#name));
    const [network, payload] = [this.#client.network.id, toHex(bytes)];
    // The signer may be a stranger's phone, so the state and the payload are never taken from its answer.
    const spend = { ...(await key.sign(network, source, payload)), owner: key.publicKey, source, payload };
    check(verifySpend(network, spend), "the ticket's key did not sign this scan");
    return spend;
  }
}

function nameIn(payload: Hash): string | undefined {
  const name = String.fromCharCode(...fromHex(payload).subarray(0, NAME_BYTES)).replace(/\0+$/, "");
  return VALID_NAME.test(name) ? name : undefined;
}
