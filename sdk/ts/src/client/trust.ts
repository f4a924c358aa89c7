import type { Gateway } from "../carriers/gateway.js";
import { unlessAborted, within } from "../time.js";
import { toHex } from "../verify/bytes.js";
import type { Confirmed } from "../verify/confirmation.js";
import { check, InvalidError, UnknownEpochError } from "../verify/errors.js";
import type { CertifiedRound, Verifier } from "../verify/verifier.js";
import type { Evidence } from "./currency.js";
import { followUp } from "./followup.js";
import { Keeper, type RoundStore } from "./keeper.js";
import { BadAnswerError } from "./result.js";
import { Witness } from "./witness.js";

const MAX_REMEMBERED = 64;
const HANDOVERS_TIMEOUT_MS = 5000;
const STATUS_TIMEOUT_MS = 3000;

/** The parts of an answer that are about its round. */
interface Signed {
  readonly checkpoint: Uint8Array;
  readonly confirmation?: Uint8Array;
  readonly heldHash?: Uint8Array;
}

/** What a client has verified. Each checkpoint's or confirmation's signatures are checked once, however many proofs lean on it. */
export class Trust {
  readonly verifier: Verifier;
  readonly witness: Witness;
  wrongAnswers = 0;
  readonly #keeper: Keeper | undefined;
  readonly #rounds = new Map<string, CertifiedRound>();
  readonly #confirmations = new Map<string, Confirmed>();
  readonly #learning = new Map<Gateway, Promise<void>>();

  constructor(verifier: Verifier, store: RoundStore | undefined, current: () => Gateway) {
    this.verifier = verifier;
    this.witness = new Witness(verifier, (held) => this.#keeper?.note(held));
    this.#keeper =
      store &&
      new Keeper(store, verifier, {
        hold: (stored) => this.witness.lineage.link(stored),
        link: (stored, mayAsk) => this.witness.linkStored(mayAsk ? current() : undefined, stored),
      });
  }

  /** The highest round verified. "Unspent" is never accepted from before it. */
  get newest(): number {
    return this.witness.lineage.newest;
  }

  /** The round that a request is to name, or 0. */
  readonly heldRound = (): bigint => BigInt(this.witness.lineage.held?.header.round ?? 0);

  /** Every call begins with this, and sends nothing if it throws. It waits for the stored round, and returns `newest`. */
  async floor(timeoutMs: number, signal: AbortSignal | undefined): Promise<number> {
    await this.#keeper?.load(timeoutMs, signal);
    return this.newest;
  }

  /** What is left of a call's floor. `newest` falls only when a later epoch or a fork shows that it was another chain's. */
  lowered(floor: number): number {
    return Math.min(floor, this.newest);
  }

  saveRound(): void {
    this.#keeper?.flush(false);
  }

  /** For a round that is only read. The caller goes on to `requireCurrent` or `withPath`. */
  async round(gateway: Gateway, checkpoint: Uint8Array, signal: AbortSignal): Promise<CertifiedRound> {
    const round = await this.#votes(gateway, checkpoint, signal);
    await this.witness.glance(gateway, round, signal);
    return round;
  }

  /** For a round that an answer rests on: it is of the newest epoch, and lies on the chain that the client holds. */
  async evidence(gateway: Gateway, signed: Signed, floor: number, signal: AbortSignal): Promise<Evidence> {
    this.witness.noteEpoch(gateway, signed.checkpoint);
    const round = await this.#votes(gateway, signed.checkpoint, signal);
    await this.witness.link(gateway, round, { floor, heldHash: signed.heldHash }, signal);
    const { confirmation } = signed;
    if (!confirmation?.length) return { round };
    const verify = () => this.#once(this.#confirmations, confirmation, () => this.verifier.confirmation(confirmation));
    return { round, confirmed: await this.withHandovers(gateway, signal, verify) };
  }

  /** Asks for a gateway's newest round, since a network that has gone back and certifies nothing yet sends no other. */
  async checkOn(gateway: Gateway): Promise<void> {
    if (!this.witness.lineage.held) return;
    const floor = this.newest;
    await within(STATUS_TIMEOUT_MS, undefined, async (signal) => {
      const { latest } = await gateway.rpc.status({ heldRound: this.heldRound() }, { signal });
      // If all is well the held round stays, since the stream's first requests have named it.
      if (latest && !this.witness.lineage.vouchedBy(latest.heldHash))
        await this.evidence(gateway, latest, floor, signal);
    }).catch(() => {}); // the answers are checked in any case
  }

  /** Gets a finished epoch's round its history path. Any other round needs none. */
  async withPath(gateway: Gateway, round: CertifiedRound, signal: AbortSignal): Promise<CertifiedRound> {
    const last = this.verifier.lastRoundOf(round.header.epoch);
    if (!last || !this.verifier.needsPath(round)) return round;
    const request = { from: BigInt(round.header.round), to: BigInt(last.round) };
    const { proof } = await followUp(signal, () => gateway.rpc.consistency(request, { signal }));
    const path = this.verifier.claimedConsistency(proof).path.map((step) => step.sibling);
    check(path.length > 0, `round ${round.header.round} comes with an empty history path`);
    return this.verifier.trusted(round, path);
  }

  /** Runs `verify`, and asks the gateway for any committee that it lacks. */
  async withHandovers<T>(gateway: Gateway, signal: AbortSignal, verify: () => T): Promise<T> {
    for (;;) {
      const { epoch } = this.verifier;
      try {
        return verify();
      } catch (error) {
        if (!(error instanceof UnknownEpochError)) throw error;
        await this.learn(gateway, signal);
        if (this.verifier.epoch === epoch) throw error;
      }
    }
  }

  /** Turns a failed check into a BadAnswerError, and counts it. Other errors pass through. */
  blame(gateway: Gateway, error: unknown): unknown {
    if (!(error instanceof InvalidError)) return error;
    this.wrongAnswers++;
    return new BadAnswerError(`the answer from ${gateway.url} does not verify: ${error.message}`, { cause: error });
  }

  /** Fetches the handovers that it lacks. A whole round's answers meet a new committee at once, so they share one request. */
  learn(gateway: Gateway, signal: AbortSignal): Promise<void> {
    const learning =
      this.#learning.get(gateway) ??
      within(HANDOVERS_TIMEOUT_MS, undefined, async (signal) => {
        const request = { fromEpoch: this.verifier.epoch };
        const { handovers } = await followUp(signal, () => gateway.rpc.getHandovers(request, { signal }));
        this.verifier.learnAll(handovers);
      }).finally(() => this.#learning.delete(gateway));
    this.#learning.set(gateway, learning);
    return unlessAborted(learning, signal);
  }

  #votes(gateway: Gateway, checkpoint: Uint8Array, signal: AbortSignal): Promise<CertifiedRound> {
    const verify = () => this.#once(this.#rounds, checkpoint, () => this.verifier.claimedCheckpoint(checkpoint));
    return this.withHandovers(gateway, signal, verify);
  }

  #once<T>(known: Map<string, T>, signed: Uint8Array, verify: () => T): T {
    // The epoch is in the key because a handover can disown what verified before it was known.
    const key = `${this.verifier.epoch} ${toHex(signed)}`;
    const verified = known.get(key) ?? verify();
    if (known.size >= MAX_REMEMBERED) known.clear();
    known.set(key, verified);
    return verified;
  }
}
