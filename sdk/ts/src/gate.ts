import { randomBytes, utf8ToBytes } from "@noble/hashes/utils.js";
import type { Client } from "./client/client.js";
import type { CallOptions } from "./client/options.js";
import type { Certified, Conflict, Expired, Refused, Unknown } from "./client/result.js";
import { fromHex, HASH_BYTES, type Hash, hashOf, parseHash, toHex } from "./verify/bytes.js";
import { check } from "./verify/errors.js";
import { OwnerKey } from "./verify/keys.js";
import { type Spend, stateId, verifySpend } from "./verify/spend.js";

/**
 * A durable set of the scans that were begun and not finished. In a database it is a table: `add` is an INSERT, `take` a
 * DELETE that counts its rows, and `secret` a SELECT of a second column, which `add` fills with random bytes.
 */
export interface Scans {
  /** Resolves once the name would survive a power cut. */
  add(name: string): Promise<void>;
  /** Durably removes a name, and says whether it was there. Of several calls at once, only one may say true. */
  take(name: string): Promise<boolean>;
  /**
   * The random bytes that `add` stored with a name, if the name is there. A gate needs them for receipts. Without, it
   * admits a ticket again if its scans are restored from a copy.
   */
  secret?(name: string): Promise<Uint8Array | undefined>;
}

/** An OwnerKey, a P256OwnerKey, or your own object that asks the holder's phone to sign. */
export interface TicketKey {
  readonly publicKey: string;
  sign(network: Hash, source: Hash, payload: Hash): Spend | Promise<Spend>;
}

/**
 * Open only for "admit". After "undecided", scan again. For "doubtful", call an attendant: a gate was about to admit
 * the ticket, and no record says whether it did. It died just then, or its scans were restored.
 */
export type Decision =
  | { readonly verdict: "undecided"; readonly result: Expired | Refused | Unknown }
  | {
      readonly verdict: "admit" | "used" | "doubtful";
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
/** A scan that finds another finishing the same record looks this often, and this many times, for it to be done. */
const LOOK_EVERY_MS = 50;
const LOOKS = 100;

/**
 * The payload of each receipt that this process has sent and not acted on, by its scan's name. It is never stored: no
 * copy of a disk may claim a receipt.
 */
const receipts = new Map<string, Hash>();

/**
 * Admits each ticket once.
 *
 * "certified" alone must not open a gate: the same spend is certified every time that it is sent. So each scan spends
 * the ticket to a new random payload, and records that payload before sending it. The network binds the ticket to one
 * payload for ever, and the gate opens for whoever removes that payload's record. That can happen only once. It need
 * not be the scan that made the record, so after a timeout or a crash the holder just scans again.
 *
 * A copy of the records could be removed a second time. So before it removes one, the gate spends a second state, the
 * scan's receipt, to a payload that it keeps only in memory. A record whose receipt another process spent never opens
 * the gate.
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
    const began = performance.now();
    const spend = await this.#sign(key, parseHash(source, "the source"));
    // With the state ID, or a holder could bind a second ticket to the payload of an unfinished scan.
    const scanName = (payload: Hash) => `${stateId(spend.owner, spend.source)}-${payload}`;
    await this.#scans.add(scanName(spend.payload));
    const result = await this.#client.spend(spend, options);
    // The record stays, as even a refused spend can be certified later.
    if (result.outcome !== "certified" && result.outcome !== "conflict") return { verdict: "undecided", result };
    // Only tidying: this payload can never be bound.
    if (result.outcome === "conflict") await this.#scans.take(scanName(spend.payload)).catch(() => {});
    const bound = scanName(result.payload);
    if (!this.#scans.secret) return decided((await this.#scans.take(bound)) ? "admit" : "used", result);
    return this.#finish(bound, result, options, began);
  }

  /** Decides a scan whose ticket is bound to the record of this name. */
  async #finish(name: string, ticket: Certified | Conflict, options: CallOptions, began: number): Promise<Decision> {
    const secret = await this.#scans.secret?.(name);
    if (!secret) return decided("used", ticket);
    const payload = receipts.get(name) ?? toHex(randomBytes(HASH_BYTES));
    receipts.set(name, payload);
    const { key, source } = receiptState(name, secret, ticket.stateId);
    const spend = key.sign(this.#client.network.id, source, payload);
    const msLeft = () => Math.max(0, Math.ceil((options.timeoutMs ?? Infinity) - (performance.now() - began)));
    const rest = options.timeoutMs === undefined ? options : { ...options, timeoutMs: msLeft() };
    // If this very scan bound the ticket, its record is no old copy.
    const receipt = await this.#client[ticket.outcome === "certified" ? "submit" : "spend"](spend, rest);
    if (receipt.outcome === "expired" || receipt.outcome === "refused" || receipt.outcome === "unknown") {
      return { verdict: "undecided", result: receipt };
    }
    const first = receipt.outcome !== "conflict" && (await this.#scans.take(name));
    receipts.delete(name);
    if (first) return decided("admit", ticket);
    // Another scan was ahead. If the record stays, that one died, or the record is a copy.
    for (let look = 1; await this.#scans.secret?.(name); look++) {
      if (look === LOOKS || msLeft() === 0 || options.signal?.aborted) return decided("doubtful", ticket);
      await new Promise((resolve) => setTimeout(resolve, LOOK_EVERY_MS));
    }
    return decided("used", ticket);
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

/**
 * The key and source of a scan's receipt. The secret keeps a gateway, which sees all else, from spending it first. Its
 * ID begins as the ticket's does, so a scan needs only one shard to be up.
 */
export function receiptState(name: string, secret: Uint8Array, ticket: Hash): { key: OwnerKey; source: Hash } {
  const key = new OwnerKey(fromHex(hashOf("keelstone/receipt1", name, secret)));
  let source = ticket;
  while (!stateId(key.publicKey, source).startsWith(ticket.slice(0, 2))) source = hashOf(fromHex(source));
  return { key, source };
}

function decided(verdict: "admit" | "used" | "doubtful", result: Certified | Conflict): Decision {
  return { verdict, gate: nameIn(result.payload), result };
}

function nameIn(payload: Hash): string | undefined {
  const name = String.fromCharCode(...fromHex(payload).subarray(0, NAME_BYTES)).replace(/\0+$/, "");
  return VALID_NAME.test(name) ? name : undefined;
}
