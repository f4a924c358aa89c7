import { ed25519 } from "@noble/curves/ed25519.js";
import { hmac } from "@noble/hashes/hmac.js";
import { sha256 } from "@noble/hashes/sha2.js";
import { randomBytes } from "@noble/hashes/utils.js";
import { type Hash, join, toHex } from "../verify/bytes.js";
import { OwnerKey, type SignOptions } from "../verify/keys.js";
import { isUsableOwner } from "../verify/owner.js";
import type { Spend } from "../verify/spend.js";
import { accountIn } from "./account.js";
import type { Deal, Parties } from "./deal.js";
import { demand } from "./errors.js";
import { type History, newHistory, sourceOf, statement } from "./history.js";
import { inputsOf, type Payment } from "./payment.js";
import { domain, NONCE_BYTES, type VoucherState } from "./terms.js";

const SEED_BYTES = 32;
/** The byte at which the mark begins, in the nonce of an invoice to an account. */
const MARK_AT = 10;

/** Draws a wallet's one secret. Have its owner save it before the wallet is paid. */
export const newSeed = (): Uint8Array => randomBytes(SEED_BYTES);

export const newNonce = () => toHex(randomBytes(NONCE_BYTES));

/** A key that the wallet cannot read, such as a P256OwnerKey. */
export interface Chip {
  /** In lower-case hex. */
  readonly publicKey: string;
  sign(network: Hash, source: Hash, payload: Hash, options: SignOptions): Spend | Promise<Spend>;
}

/**
 * The parties to a deal whose keys a copy of the wallet has. Two copies with chips of their own can pay each
 * other through one account, and neither can keep the other's outputs. So each party has its own open record.
 */
export interface Roles {
  readonly payer: boolean;
  readonly payee: boolean;
}

/** A copy's part in a deal that has ended. */
export interface Interest extends Roles {
  /** The receipt may be the only record of another copy's refunds. Only that copy can tell when it may go. */
  readonly leavesRefunds: boolean;
}

/** Only chips have such keys. */
export const isP256 = (owner: string) => /^0[23].{64}$/.test(owner);

/** One wallet's keys, on one network. */
export class Keys {
  readonly issuer: string;
  readonly #seed: Uint8Array;
  readonly #network: Hash;
  readonly #chip: Chip | undefined;

  constructor(seed: Uint8Array, network: Hash, chip?: Chip) {
    if (!ArrayBuffer.isView(seed) || seed.length !== SEED_BYTES || !seed.some(Boolean)) {
      throw new TypeError(`a seed is the ${SEED_BYTES} bytes that newSeed returned`);
    }
    if (chip && !(/^[0-9a-f]+$/.test(chip.publicKey) && isUsableOwner(chip.publicKey))) {
      throw new TypeError("the chip's publicKey is not a real key in lower-case hex");
    }
    this.#seed = Uint8Array.from(seed);
    this.#network = network;
    this.#chip = chip;
    this.issuer = new OwnerKey(this.derive("issuer")).publicKey;
  }

  derive(purpose: string, data: Uint8Array | string = ""): Uint8Array {
    return hmac(sha256, this.#seed, join(domain(purpose), this.#network, data));
  }

  /** The owner of what this wallet gets from the deal with this nonce. */
  receiver(nonce: string): string {
    return (this.#chip ?? new OwnerKey(this.derive("owner", nonce))).publicKey;
  }

  /** The same wallet's keys on a device with no chip. */
  chipless(): Keys {
    return new Keys(this.#seed, this.#network);
  }

  /** It is never a chip's, as each device has its own chip. */
  guard(nonce: string): OwnerKey {
    return new OwnerKey(this.derive("guard", nonce));
  }

  owns(owner: string, nonce: string): boolean {
    return this.#find(owner, nonce) !== undefined;
  }

  /** Ends a nonce with a keyed hash. An account is no key, so this is how a till's devices know its own invoices. */
  marked(nonce: string, account: string): string {
    const drawn = nonce.slice(0, 2 * MARK_AT);
    return (drawn + toHex(this.derive("invoice", drawn + account))).slice(0, 2 * NONCE_BYTES);
  }

  /** Whether a bill is in the name of this copy of the wallet. */
  isPayee({ payee, nonce }: Pick<Parties, "payee" | "nonce">): boolean {
    return accountIn(payee) ? this.marked(nonce, payee) === nonce : this.owns(payee, nonce);
  }

  rolesIn({ deal: { parties } }: Payment): Roles {
    return { payer: this.owns(parties.payer, parties.nonce), payee: this.isPayee(parties) };
  }

  interestIn(p: Payment, aborted: boolean): Interest {
    const guard = p.spends[p.paid.length];
    const isStranger = guard && guard.owner !== this.guard(p.bill.nonce).publicKey;
    const isOtherChips = (h: History) => isP256(h.owner) && !this.owns(h.owner, h.nonce);
    const legs = isStranger ? p.bill.offered : inputsOf(p);
    return { ...this.rolesIn(p), leavesRefunds: aborted && legs.some(isOtherChips) };
  }

  isParty(payment: Payment): boolean {
    return Object.values(this.rolesIn(payment)).includes(true);
  }

  ownLegs(payment: Payment): Hash[] {
    return inputsOf(payment).flatMap((h) => (this.owns(h.owner, h.nonce) ? h.id : []));
  }

  /** These keys, and the seed's alone if those are others. */
  withAndWithoutChip(): Keys[] {
    return this.#chip ? [this, new Keys(this.#seed, this.#network)] : [this];
  }

  /** Whether a deal can give it anything. A copy with a chip may have put in vouchers whose refunds are the seed's. */
  hasStake(payment: Payment): boolean {
    return this.isParty(payment) || this.ownLegs(payment).length > 0;
  }

  /** Spends vouchers to a deal, in turn, as a chip may ask its user. The signatures die with the deal's last round. */
  async signLegs({ payload, parties: { lastRound } }: Deal, vouchers: readonly History[]): Promise<Spend[]> {
    const spends = [];
    for (const h of vouchers) {
      const key = this.#find(h.owner, h.nonce);
      demand(key, "foreign", "the voucher is another wallet's");
      spends.push(await key.sign(this.#network, sourceOf(h), payload, { lastRound }));
    }
    return spends;
  }

  /** A history that starts at a state, on the word of this wallet's issuer key. */
  vouchFor(state: VoucherState): History {
    return newHistory(state, toHex(ed25519.sign(statement(this.#network, state), this.derive("issuer"))));
  }

  #find(owner: string, nonce: string): Chip | undefined {
    const key = this.#chip?.publicKey === owner ? this.#chip : new OwnerKey(this.derive("owner", nonce));
    return key.publicKey === owner ? key : undefined;
  }
}
