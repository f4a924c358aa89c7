import { Domain, type Hash, hashIn, parseHash, Reader, toHex, ZERO_HASH } from "./bytes.js";
import {
  type Checkpoint,
  checkCommittee,
  checkVotes,
  encodeCheckpoint,
  encodeHandover,
  type Handover,
  type Header,
  headerHash,
  readCheckpoint,
  readHandover,
  readHeader,
  SITTING_SIGNERS,
} from "./checkpoint.js";
import { Confirmed, checkStatements, parseConfirmation, requireSitting } from "./confirmation.js";
import { check, NeedsRefreshError, StaleError, UnknownEpochError } from "./errors.js";
import { checkDescent, type HistoryStep } from "./history.js";
import type { Network } from "./network.js";
import { type Bucket, openState, type PathStep } from "./state.js";

/** How old "unspent" may be. "Spent" is true for ever. */
export interface Freshness {
  readonly minRound?: number;
  /**
   * By this device's clock. Infinity takes any age, for a look at the past. For a file it is 30 s by default, or ten
   * rounds if that is longer. A client has no default: without one, it takes only what the certifiers confirm.
   */
  readonly maxAgeMs?: number;
}

export const ANY_AGE: Freshness = { maxAgeMs: Number.POSITIVE_INFINITY };

/** How far ahead of a certifier's clock a header may be dated. */
export const MAX_CLOCK_LEAD_MS = 5000;

function defaultMaxAgeMs({ roundMs }: Network): number {
  return Math.max(30_000, 10 * roundMs);
}

/** A verified state proof. */
export interface StateProof {
  readonly kind: "state";
  readonly stateId: Hash;
  /** The round that the proof reaches. */
  readonly asOf: CertifiedRound;
  readonly proof: Uint8Array;
  readonly path: readonly PathStep[];
  readonly bucket: Bucket;
}

export interface Binding {
  readonly payload: Hash;
  /** The round in which the state was bound. */
  readonly round: number;
}

export type State = StateProof & (({ readonly outcome: "spent" } & Binding) | { readonly outcome: "unspent" });

/** A verified proof that round `to` descends from round `from`. */
export interface Consistency {
  readonly kind: "consistency";
  readonly from: Header;
  readonly to: CertifiedRound;
  readonly proof: Uint8Array;
  /** From the earlier header up. */
  readonly path: readonly HistoryStep[];
}

/** A round whose certificate has been verified. Only a Verifier makes one. */
class CertifiedRound {
  readonly hash: Hash;
  readonly #network: Network;
  readonly #checkpoint: Checkpoint;
  readonly #handovers: readonly Handover[];
  readonly header: Header;
  /** The seats whose votes are in the certificate. The genesis has none. */
  readonly signers: readonly number[];
  /** Leads to the handover that ended this round's epoch, or is empty. With one, a proof never needs a refresh. */
  readonly historyPath: readonly Hash[];

  constructor(
    network: Network,
    checkpoint: Checkpoint,
    handovers: readonly Handover[],
    historyPath: readonly Hash[] = [],
  ) {
    this.#network = network;
    this.historyPath = historyPath;
    this.#checkpoint = checkpoint;
    this.#handovers = handovers;
    this.header = checkpoint.header;
    this.hash = headerHash(checkpoint.header);
    this.signers = checkpoint.votes.map((vote) => vote.seat);
  }

  /** The binary form. */
  get checkpoint(): Uint8Array {
    return encodeCheckpoint(this.#checkpoint);
  }

  /** The binary forms of the handovers that lead to this round's committee, and of the one that historyPath leads to. */
  get handovers(): Uint8Array[] {
    return this.#handovers.map(encodeHandover);
  }

  /** Works out what a state proof says, or throws. */
  state(stateId: Hash, proof: Uint8Array, freshness: Freshness = {}): State {
    const { leaf, path, bucket } = openState(this.header.root, this.header.round, stateId, proof);
    const proven = { kind: "state", stateId: parseHash(stateId), asOf: this, proof, path, bucket } as const;
    if (leaf) return { ...proven, outcome: "spent", payload: leaf.payload, round: leaf.round };
    this.requireFresh(freshness);
    return { ...proven, outcome: "unspent" };
  }

  /** Whether this is the round that has this header. */
  is(header: Header): boolean {
    return headerHash(header) === this.hash;
  }

  /** Throws StaleError if this round is an earlier one. It reads no clock. */
  requireRound(minRound: number): void {
    const { round } = this.header;
    if (!(round >= minRound)) throw new StaleError(`the answer is as of round ${round}, before round ${minRound}`);
  }

  /** Throws StaleError if this round is too old, or its date does not tell its age. A limit that is NaN is never met. */
  requireFresh({ minRound = 0, maxAgeMs = defaultMaxAgeMs(this.#network) }: Freshness): void {
    this.requireRound(minRound);
    const { round, time } = this.header;
    if (maxAgeMs === Number.POSITIVE_INFINITY) return;
    // No certifier chose the genesis's date. If it lay ahead, every round until then has it too.
    if (time <= this.#network.genesis.time) {
      throw new StaleError(`round ${round} has the genesis's date, which does not tell its age`);
    }
    const age = Date.now() - time;
    if (-age > maxAgeMs + MAX_CLOCK_LEAD_MS) {
      const seconds = Math.round(-age / 1000);
      throw new StaleError(`round ${round} is dated ${seconds} s ahead of this device's clock, so its age is unknown`);
    }
    if (!(age <= maxAgeMs)) {
      const seconds = Math.round(age / 1000);
      throw new StaleError(
        `round ${round} is ${seconds} s old by this device's clock, too old to show a state unspent`,
      );
    }
  }
}

export type { CertifiedRound };

/**
 * Checks certificates for one network, offline, and remembers each committee that it learns.
 *
 * At most two members of the sitting committee lie, but nothing is assumed of a key that has left it. So a finished
 * epoch's certificate shows nothing by itself: see `trusted` and `requireCurrent`.
 */
export class Verifier {
  readonly network: Network;
  /** Entry e ends epoch e. */
  readonly #handovers: Handover[] = [];

  constructor(network: Network) {
    this.network = network;
    this.#learnAll(network.handovers);
  }

  /** The newest epoch whose committee is known. */
  get epoch(): number {
    return this.#handovers.length;
  }

  /** Verifies a handover in binary form. Give them oldest first; one that is known may be repeated. */
  learn(handover: Uint8Array): void {
    this.#learn(Reader.whole(handover, "handover", readHandover));
  }

  /** As learn, for a list. Within it a repeat must be an exact copy, so the votes of each epoch are checked once. */
  learnAll(handovers: readonly Uint8Array[]): void {
    this.#learnAll(handovers.map((packed) => Reader.whole(packed, "handover", readHandover)));
  }

  #learnAll(handovers: readonly Handover[]): void {
    const checked = new Map<number, string>();
    for (const handover of handovers) {
      const { epoch } = handover.checkpoint.header;
      const packed = toHex(encodeHandover(handover));
      const first = checked.get(epoch);
      if (first) check(first === packed, `the list has two handovers that differ for epoch ${epoch}`);
      else this.#learn(handover);
      checked.set(epoch, packed);
    }
  }

  /** A verifier that knows what this one does now, and learns apart from it. */
  copy(): Verifier {
    const copy = new Verifier({ ...this.network, handovers: [] });
    copy.#handovers.push(...this.#handovers);
    return copy;
  }

  /** The round that ended an epoch, if that is known to be finished. */
  lastRoundOf(epoch: number): Header | undefined {
    return this.#handovers[epoch]?.checkpoint.header;
  }

  /** The handover's checkpoint, if this one is any other round of a finished epoch. It checks no votes. */
  handoverThatEnded(checkpoint: Uint8Array): Uint8Array | undefined {
    const { header } = Reader.whole(checkpoint, "checkpoint", readCheckpoint);
    const last = this.#handovers[header.epoch]?.checkpoint;
    return last && headerHash(last.header) !== headerHash(header) ? encodeCheckpoint(last) : undefined;
  }

  /** Verifies that the sitting committee signed a confirmation. The caller goes on to `requireCovers`. */
  confirmation(bytes: Uint8Array): Confirmed {
    const confirmation = parseConfirmation(bytes);
    requireSitting(this, confirmation.epoch);
    checkStatements(this.network.id, confirmation, this.#keysOf(confirmation.epoch));
    return new Confirmed(this, confirmation);
  }

  /** Verifies a checkpoint in binary form, by the rule of `trusted`. */
  checkpoint(checkpoint: Uint8Array, historyPath: readonly Hash[] = []): CertifiedRound {
    return this.trusted(this.claimedCheckpoint(checkpoint), historyPath);
  }

  /** Verifies a consistency proof in binary form. The caller checks that its rounds are the ones wanted. */
  consistency(proof: Uint8Array, historyPath: readonly Hash[] = []): Consistency {
    const claim = this.claimedConsistency(proof);
    return { ...claim, to: this.trusted(claim.to, historyPath) };
  }

  /**
   * The offline rule. A finished epoch's round passes with a history path to that epoch's handover, or while five of
   * its signers still sit. Otherwise it throws NeedsRefreshError.
   *
   * A key still sits if it has been in every committee since it signed, in whichever seat. One that left and came back
   * does not count: nobody guarded it meanwhile.
   */
  trusted(round: CertifiedRound, historyPath: readonly Hash[] = []): CertifiedRound {
    const { header } = round;
    if (historyPath.length > 0) {
      const last = this.lastRoundOf(header.epoch);
      check(last, `a history path comes without the handover that ended epoch ${header.epoch}`);
      checkDescent(header, last, historyPath);
      const checkpoint = Reader.whole(round.checkpoint, "checkpoint", readCheckpoint);
      return new CertifiedRound(this.network, checkpoint, this.#handovers.slice(0, header.epoch + 1), historyPath);
    }
    if (!this.needsPath(round)) return round;
    if (this.countSitting(round) >= SITTING_SIGNERS) return round;
    throw new NeedsRefreshError(
      `round ${header.round} was signed in epoch ${header.epoch}, and fewer than ${SITTING_SIGNERS} of its signers still sit`,
    );
  }

  /** How many of a round's signers still sit. */
  countSitting({ header, signers }: CertifiedRound): number {
    const keys = this.#keysOf(header.epoch).filter((_, seat) => signers.includes(seat));
    const since = this.#handovers.slice(header.epoch);
    return keys.filter((key) => since.every(({ next }) => next.includes(key))).length;
  }

  /** Whether a round's certificate is all that speaks for it, and is a finished epoch's. */
  needsPath({ header, hash }: CertifiedRound): boolean {
    const last = this.lastRoundOf(header.epoch);
    return last !== undefined && header.round !== 0 && hash !== headerHash(last);
  }

  /**
   * Whether a round is from the newest epoch known, or is the very handover that opened it, which is the newest round
   * until the new committee has certified one.
   */
  isCurrent(round: CertifiedRound): boolean {
    if (round.header.epoch === this.epoch) return true;
    const opening = this.lastRoundOf(this.epoch - 1);
    return opening !== undefined && round.is(opening);
  }

  /** The rule for a gateway's answers. Throws StaleError unless the round is current. */
  requireCurrent(round: CertifiedRound): void {
    if (this.isCurrent(round)) return;
    const { header } = round;
    throw new StaleError(`round ${header.round} is from epoch ${header.epoch}, and epoch ${this.epoch} has begun`);
  }

  /** Checks only the votes, whose keys may all have retired. Give the result to `trusted` or `requireCurrent`. */
  claimedCheckpoint(checkpoint: Uint8Array): CertifiedRound {
    return this.#verify(Reader.whole(checkpoint, "checkpoint", readCheckpoint));
  }

  /** Checks all of a consistency proof but whether its signers have retired. Give its `to` to `trusted`. */
  claimedConsistency(proof: Uint8Array): Consistency {
    const { from, later, path } = Reader.whole(proof, "consistency proof", (r) => ({
      from: readHeader(r),
      later: readCheckpoint(r),
      path: r.list(r.number(1), () => r.hash()),
    }));
    const to = this.#verify(later);
    this.#checkOrigin(from);
    return { kind: "consistency", from, to, proof, path: checkDescent(from, to.header, path) };
  }

  #learn({ checkpoint, next }: Handover): void {
    const { header } = this.#verify(checkpoint);
    check(hashIn(Domain.committee, ...next) === header.nextCommittee, "a handover's keys are not the ones certified");
    checkCommittee(next);
    if (header.epoch === this.epoch) this.#handovers.push({ checkpoint, next });
  }

  #verify(checkpoint: Checkpoint): CertifiedRound {
    const { header, term, attempt, votes } = checkpoint;
    this.#checkOrigin(header);
    if (header.round === 0) check(!term && !attempt && !votes.length, "the genesis cannot have a certificate");
    else checkVotes(checkpoint, this.#committeeOf(header));
    return new CertifiedRound(this.network, checkpoint, this.#handovers.slice(0, header.epoch));
  }

  #checkOrigin(header: Header): void {
    check(header.network === this.network.id, `round ${header.round} is from another network`);
    check(header.round > 0 || headerHash(header) === headerHash(this.network.genesis), "round 0 is not the genesis");
  }

  /** A committee may sign only the rounds between its two handovers. */
  #committeeOf(header: Header): readonly Hash[] {
    const { epoch, round } = header;
    if (epoch > this.epoch) throw new UnknownEpochError(`the handover to epoch ${epoch}'s committee is missing`);
    const opening = this.#handovers[epoch - 1];
    check(!opening || round > opening.checkpoint.header.round, `round ${round} is from before epoch ${epoch} began`);
    const last = this.lastRoundOf(epoch);
    check(
      !last || headerHash(header) === headerHash(last) || (round < last.round && header.nextCommittee === ZERO_HASH),
      `round ${round} contradicts the handover that ended epoch ${epoch}`,
    );
    return this.#keysOf(epoch);
  }

  #keysOf(epoch: number): readonly Hash[] {
    return this.#handovers[epoch - 1]?.next ?? this.network.committee;
  }
}
