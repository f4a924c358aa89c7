import { Code, ConnectError } from "@connectrpc/connect";
import type { Gateway } from "../carriers/gateway.js";
import { pause, unlessAborted, within } from "../time.js";
import { toHex } from "../verify/bytes.js";
import type { Header } from "../verify/checkpoint.js";
import { check, InvalidError, UnknownEpochError } from "../verify/errors.js";
import type { CertifiedRound, Verifier } from "../verify/verifier.js";
import { BadAnswerError } from "./result.js";

const MAX_CHECKPOINTS = 64;
const HANDOVERS_TIMEOUT_MS = 5000;

/** Leaves some of a caller's rate for its payments. */
const OVER_LIMIT_MS = 500;

/**
 * Makes a call that completes an earlier answer, and repeats it while the caller is over its rate. If both were made
 * again, the first would take each request as it accrued.
 */
async function followUp<T>(signal: AbortSignal, call: () => Promise<T>): Promise<T> {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (ConnectError.from(error).code !== Code.ResourceExhausted) throw error;
      await pause(OVER_LIMIT_MS, signal);
      if (signal.aborted) throw error;
    }
  }
}

/** What a client has verified. Each checkpoint's signatures are checked once, however many proofs lean on it. */
export class Trust {
  readonly verifier: Verifier;
  /** The highest round verified. "Unspent" is never accepted from before it. */
  newest = 0;
  wrongAnswers = 0;
  #newestEpoch = 0;
  readonly #known = new Map<string, CertifiedRound>();
  readonly #learning = new Map<Gateway, Promise<void>>();

  constructor(verifier: Verifier) {
    this.verifier = verifier;
  }

  /** Checks a checkpoint's votes. The caller goes on to `requireCurrent` or `withPath`. */
  round(gateway: Gateway, checkpoint: Uint8Array, signal: AbortSignal): Promise<CertifiedRound> {
    return this.withHandovers(gateway, signal, () => {
      // The epoch is in the key because a handover can disown a round that verified before it was known.
      const key = `${this.verifier.epoch} ${toHex(checkpoint)}`;
      const round = this.#known.get(key) ?? this.verifier.claimedCheckpoint(checkpoint);
      if (this.#known.size >= MAX_CHECKPOINTS) this.#known.clear();
      this.#known.set(key, round);
      this.note(round.header);
      return round;
    });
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

  /** A later epoch outranks any round number, which retired keys may have made up. */
  note({ epoch, round }: Header): void {
    if (epoch < this.#newestEpoch) return;
    this.newest = epoch > this.#newestEpoch ? round : Math.max(this.newest, round);
    this.#newestEpoch = epoch;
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
}
