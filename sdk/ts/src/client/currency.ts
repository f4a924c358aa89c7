import type { Confirmed } from "../verify/confirmation.js";
import { StaleError } from "../verify/errors.js";
import type { CertifiedRound, Freshness } from "../verify/verifier.js";
import type { Nonce } from "./nonce.js";

/** What has been verified of an answer, before its proof is read. */
export interface Evidence {
  readonly round: CertifiedRound;
  readonly confirmed?: Confirmed;
}

const UNCONFIRMED =
  "the gateway says unspent, but no certifiers confirm that this is current. " +
  "A mirror never can: to take an answer by its date, set maxAgeMs";

/** The rule for one call's "unspent": five certifiers must confirm it, unless the caller gave a maximum age. */
export class Currency {
  readonly #minRound: number;
  readonly #maxAgeMs: number | undefined;
  #nonce: Nonce | undefined;
  /** For a try that has left with it. */
  readonly #asked: Nonce;

  constructor(nonce: Nonce, { minRound = 0, maxAgeMs }: Freshness) {
    this.#nonce = this.#asked = nonce;
    this.#minRound = minRound;
    this.#maxAgeMs = maxAgeMs;
  }

  /**
   * What to ask a gateway for. `floor` is the newest round that the client had verified when the call began. A confirmed
   * answer is past that anyway, unless the network has gone back. That must answer, or it would not be noticed.
   */
  terms(floor: number): { minRound: bigint; nonce: Nonce | undefined } {
    const minRound = this.#maxAgeMs === undefined ? this.#minRound : Math.max(this.#minRound, floor);
    return { minRound: BigInt(minRound), nonce: this.#nonce };
  }

  /** Notes that a gateway gave no proof, as it does when too few certifiers are up. An age can do without them. */
  noteFailure(): void {
    if (this.#maxAgeMs !== undefined) this.#nonce = undefined;
  }

  /** Throws unless the round may show a state unspent. It returns whether the certifiers confirmed that. */
  require({ round, confirmed }: Evidence, noncePath: Uint8Array | undefined, floor: number): boolean {
    const minRound = Math.max(this.#minRound, floor);
    if (confirmed) {
      confirmed.requireCovers(round, this.#asked(), noncePath ?? new Uint8Array());
      round.requireRound(minRound);
      return true;
    }
    if (this.#maxAgeMs === undefined) throw new StaleError(UNCONFIRMED);
    round.requireFresh({ minRound, maxAgeMs: this.#maxAgeMs });
    return false;
  }
}
