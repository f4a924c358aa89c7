import { Code } from "@connectrpc/connect";
import type { Gateway } from "../carriers/gateway.js";
import { unlessAborted, within } from "../time.js";
import { check } from "../verify/errors.js";
import type { CertifiedRound, Verifier } from "../verify/verifier.js";
import { followUp } from "./followup.js";
import { Lineage } from "./lineage.js";
import { ForkError, messageOf } from "./result.js";

const PROOF_TIMEOUT_MS = 3000;
const TELL_TIMEOUT_MS = 2000;
/** How often one gateway is told that it is behind, and how often of a fork. */
const TELL_EVERY_MS = 5000;

/** How an answer came to the client. */
export interface Arrival {
  /** The newest round that the client had verified when it began to ask. */
  readonly floor: number;
  /** The gateway's word for the starts of hashes on the answer's chain, from that of the round which the request named. */
  readonly heldHash: Uint8Array | undefined;
}

/**
 * Holds each answer's round against the chain that the client follows. It shows a gateway any round that the gateway
 * does not build on, and the certifiers then stop a network that has gone back. One that has not loses nothing by that.
 */
export class Witness {
  readonly lineage: Lineage;
  readonly #verifier: Verifier;
  readonly #advanced: (held: CertifiedRound) => void;
  /** A whole round's answers need the same proof at once, so they share one call. */
  readonly #proving = new Map<string, Promise<void>>();
  readonly #told = new Map<string, { at: number; done: Promise<unknown> }>();
  readonly #telling = new Set<Promise<unknown>>();

  constructor(verifier: Verifier, advanced: (held: CertifiedRound) => void) {
    this.lineage = new Lineage(verifier);
    this.#verifier = verifier;
    this.#advanced = advanced;
  }

  /** Settles once each gateway that is being told something has heard it. Undefined if none is. */
  get telling(): Promise<unknown> | undefined {
    return this.#telling.size > 0 ? Promise.all(this.#telling) : undefined;
  }

  /** Returns once an answer's round is shown to lie on the held chain. A gateway's failure to show that is no fork. */
  async link(gateway: Gateway, round: CertifiedRound, arrival: Arrival, signal: AbortSignal): Promise<void> {
    const { floor, heldHash } = arrival;
    this.#verifier.requireCurrent(round);
    this.#noteNewest(gateway, round, floor);
    // The held round may advance during a proof, perhaps along another branch. Then it takes a second.
    for (let held = this.lineage.held; held; held = this.lineage.held) {
      const includes = this.lineage.includes(round);
      if (includes === false) await unlessAborted(this.#fork(gateway, round, held, round), signal);
      if (includes || this.lineage.vouchedBy(heldHash)) break;
      await unlessAborted(this.#shareProof(gateway, round, held), signal);
    }
    this.#verifier.requireCurrent(round);
    this.#take(round, heldHash);
  }

  /**
   * Checks another process's round before it is replaced. If the network has
   * gone back since, that round is the only evidence, so the gateway is shown it.
   */
  async linkStored(gateway: Gateway | undefined, stored: CertifiedRound): Promise<void> {
    if (this.lineage.includes(stored)) return;
    if (!gateway) throw new Error(`nothing shows that the stored round ${stored.header.round} is on the held chain`);
    const arrival = { floor: 0, heldHash: undefined };
    await this.link(gateway, stored, arrival, new AbortController().signal).catch(async (error) => {
      if (error instanceof ForkError) await this.#tell(gateway, "behind", { checkpoint: stored.checkpoint });
      throw error;
    });
  }

  /** For a round that was only read: it makes the checks that need no proof. */
  async glance(gateway: Gateway, round: CertifiedRound, signal: AbortSignal): Promise<void> {
    const { held } = this.lineage;
    const includes = this.#verifier.isCurrent(round) ? this.lineage.includes(round) : undefined;
    if (held && includes === false) await unlessAborted(this.#fork(gateway, round, held, round), signal);
    if (includes) this.#take(round);
    else this.lineage.see(round);
  }

  /**
   * Shows a gateway the handover, if what it gives as its newest round is of a finished epoch: a network that went back
   * to before that knows only the old committee. Call it before verifying the round, which fails once it is past the handover.
   */
  noteEpoch(gateway: Gateway, newest: Uint8Array): void {
    const checkpoint = this.#verifier.handoverThatEnded(newest);
    if (checkpoint) void this.#tell(gateway, "behind", { checkpoint });
  }

  /** Tells a gateway, in the background, if what it gives as its newest round is before `floor`. */
  #noteNewest(gateway: Gateway, round: CertifiedRound, floor: number): void {
    const { held } = this.lineage;
    if (held && round.header.round < Math.min(floor, held.header.round))
      void this.#tell(gateway, "behind", { checkpoint: held.checkpoint });
  }

  #take(round: CertifiedRound, heldHash?: Uint8Array): void {
    if (this.lineage.link(round, heldHash)) this.#advanced(round);
  }

  #shareProof(gateway: Gateway, round: CertifiedRound, held: CertifiedRound): Promise<void> {
    const key = `${gateway.url} ${round.hash}`;
    const proving =
      this.#proving.get(key) ??
      within(PROOF_TIMEOUT_MS, undefined, (signal) => this.#prove(gateway, round, held, signal)).finally(() =>
        this.#proving.delete(key),
      );
    this.#proving.set(key, proving);
    return proving;
  }

  async #prove(gateway: Gateway, round: CertifiedRound, held: CertifiedRound, signal: AbortSignal): Promise<void> {
    const [lower, higher] = round.header.round < held.header.round ? [round, held] : [held, round];
    const request = { from: BigInt(lower.header.round), to: BigInt(higher.header.round) };
    const { proof } = await followUp(signal, () => gateway.rpc.consistency(request, { signal })).catch((cause) => {
      const rounds = `rounds ${request.from} and ${request.to}`;
      throw new Error(`${gateway.url} does not show that ${rounds} are of one chain: ${messageOf(cause)}`, { cause });
    });
    const { from, to } = this.#verifier.claimedConsistency(proof);
    const asked = from.round === lower.header.round && to.header.round === higher.header.round;
    check(asked, "the consistency proof is of other rounds");
    this.#verifier.requireCurrent(held); // the epoch may have ended meanwhile
    if (to.hash !== higher.hash) {
      check(higher === held && this.#verifier.isCurrent(to), `it shows two rounds numbered ${to.header.round}`);
      await this.#fork(gateway, round, held, to);
    }
    if (!lower.is(from)) await this.#fork(gateway, round, held, round);
    if (lower === round || this.lineage.held === held) this.#take(round);
  }

  /** `held` and `other` are the evidence against the round. */
  async #fork(gateway: Gateway, round: CertifiedRound, held: CertifiedRound, other: CertifiedRound): Promise<never> {
    this.lineage.disown(round);
    // Rounds that are further apart contradict each other only by way of the history, which the gateway has.
    const adjoins = Math.abs(held.header.round - other.header.round) <= 1;
    await this.#tell(gateway, "fork", { checkpoint: held.checkpoint, ...(adjoins && { other: other.checkpoint }) });
    throw new ForkError(held, other);
  }

  /** It never fails: a gateway need not listen, and a mirror cannot. */
  #tell(gateway: Gateway, why: "behind" | "fork", evidence: { checkpoint: Uint8Array }): Promise<unknown> {
    const key = `${gateway.url} ${why}`;
    const last = this.#told.get(key);
    if (last && performance.now() - last.at < TELL_EVERY_MS) return last.done;
    const done: Promise<unknown> = within(TELL_TIMEOUT_MS, undefined, (signal) =>
      followUp(signal, () => gateway.rpc.witness(evidence, { signal }), [Code.ResourceExhausted, Code.Unavailable]),
    )
      .catch(() => {})
      .finally(() => this.#telling.delete(done));
    this.#told.set(key, { at: performance.now(), done });
    this.#telling.add(done);
    return done;
  }
}
