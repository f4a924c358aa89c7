import { Code, ConnectError } from "@connectrpc/connect";
import type { Gateway } from "../carriers/gateway.js";
import type { Refusal } from "../machine/events.js";
import { MAX_RETRY_MS, MIN_RETRY_MS } from "../machine/waits.js";
import { throwIfAborted } from "../stop.js";
import { pause, timedOut, Watchdog, within } from "../time.js";
import { type Bundle, checkBundleSize, openBundle, unpackBundle } from "../verify/bundle.js";
import { type Hash, parseHash, toHex } from "../verify/bytes.js";
import { SITTING_SIGNERS } from "../verify/checkpoint.js";
import { check } from "../verify/errors.js";
import { ANY_AGE, type CertifiedRound, type Consistency } from "../verify/verifier.js";
import type { Shared } from "./courier.js";
import { Currency } from "./currency.js";
import { Failures, refusalIn } from "./failures.js";
import type { Nonces } from "./nonce.js";
import { type CallOptions, checkRound, freshnessOf, type ProveOptions, type Settings } from "./options.js";
import { refusalOf } from "./request.js";
import { messageOf, printable, UnavailableError } from "./result.js";
import type { Rotation } from "./rotation.js";
import type { Trust } from "./trust.js";

const STATUS_TIMEOUT_MS = 3000;
/** The most rounds of a finished epoch that a watch holds back, so that one history path serves for them all. */
const ROUNDS_PER_PATH = 64;
const MAX_CAUSE_LENGTH = 1200;

export interface NodeStatus {
  readonly name: string;
  readonly role: string;
  readonly up: boolean;
  readonly ready: boolean;
  readonly leader: boolean;
  /** The newest round that it has applied. */
  readonly round: number;
  /** Why a leader takes no new spends. */
  readonly detail: string;
  /** The build that it runs. Empty while it is down. */
  readonly version: string;
}

/** One cause of trouble in the network, in a gateway's opinion. */
export interface Problem {
  /** Such as "disk_slow". The runbook lists them. */
  readonly kind: string;
  /** "critical" (spends are refused or late) or "warning". */
  readonly severity: string;
  /** Those at fault. */
  readonly nodes: readonly string[];
  /** Sentences for a person. The effect may be empty. */
  readonly cause: string;
  readonly effect: string;
  readonly next: string;
}

/** One gateway's view of the network. Only `latest` is verified. */
export interface Status {
  readonly latest: CertifiedRound;
  readonly gateway: string;
  /** No round has been certified lately. */
  readonly paused: boolean;
  readonly nodes: readonly NodeStatus[];
  /** The numbers of the shards that own states. */
  readonly shards: readonly number[];
  /** Each of those owns the state IDs whose first byte is from `first` to `last`. */
  readonly ranges: readonly { readonly shard: number; readonly first: number; readonly last: number }[];
  /** Worst first. */
  readonly problems: readonly Problem[];
}

/** A refusal that the caller has chosen to take from one gateway. */
class GivenUp extends UnavailableError {}

/** The calls that read rounds, or many states at one. */
export class Rounds {
  readonly #settings: Settings;
  readonly #trust: Trust;
  readonly #nonces: Nonces;
  readonly #rotation: Rotation;

  constructor({ settings, trust, nonces }: Shared, rotation: Rotation) {
    this.#nonces = nonces;
    this.#settings = settings;
    this.#trust = trust;
    this.#rotation = rotation;
  }

  /** Waits for the stored round. That counts towards the timeout, as `failures` times the call. */
  async #begin({ signal, timeoutMs = this.#settings.timeoutMs }: CallOptions) {
    const failures = new Failures(this.#trust);
    return { failures, floor: await this.#trust.floor(timeoutMs, signal) };
  }

  async status({ signal, timeoutMs }: CallOptions): Promise<Status> {
    const { failures } = await this.#begin({ signal, timeoutMs });
    let best: Status | undefined;
    let gateway = this.#rotation.start();
    for (let left = this.#rotation.gateways.length; left > 0; left--) {
      const leftMs = timeoutMs === undefined ? left * STATUS_TIMEOUT_MS : timeoutMs - failures.ms;
      if (leftMs <= 0 && left < this.#rotation.gateways.length) break;
      const shareMs = Math.max(leftMs / left, Math.min(leftMs, STATUS_TIMEOUT_MS));
      try {
        const status = await within(shareMs, signal, (s) => this.#statusOf(gateway, s));
        if (!status.paused) return status;
        if (!best || status.latest.header.round > best.latest.header.round) best = status;
      } catch (error) {
        this.#leave(gateway, signal);
        failures.add(gateway, error);
      }
      gateway = this.#rotation.after(gateway);
    }
    if (!best) throw failures.worst;
    return best;
  }

  async round(number: number | undefined, options: CallOptions): Promise<CertifiedRound> {
    const request = number === undefined ? {} : { round: BigInt(checkRound(number)) };
    const { failures, floor } = await this.#begin(options);
    return this.#persist(options, failures, async (gateway, signal) => {
      const asked = { ...request, heldRound: this.#trust.heldRound() };
      const got = await gateway.rpc.getRound(asked, { signal }).catch(this.#unlessBehind(number));
      if (number === undefined) {
        const { round } = await this.#trust.evidence(gateway, got, floor, signal);
        round.requireRound(this.#trust.lowered(floor));
        return round;
      }
      const round = await this.#trust.round(gateway, got.checkpoint, signal);
      check(round.header.round === number, `asked for round ${number}, and got round ${round.header.round}`);
      return this.#trust.withPath(gateway, round, signal);
    });
  }

  /** No round is dated before its parent, so it bisects. */
  async at(date: Date, options: CallOptions): Promise<CertifiedRound> {
    const [time, shown] = [date.getTime(), date.toISOString()]; // which throws for an invalid date
    const { header } = await this.round(undefined, options);
    if (header.time <= time) throw new RangeError(`no round after ${shown} is known yet`);
    let [early, late] = [0, header.round];
    while (late - early > 1) {
      const middle = Math.floor((early + late) / 2);
      if ((await this.round(middle, options)).header.time <= time) early = middle;
      else late = middle;
    }
    return this.round(early, options);
  }

  async consistency(from: number, to: number, options: CallOptions): Promise<Consistency> {
    const request = { from: BigInt(checkRound(from)), to: BigInt(checkRound(to)) };
    const { failures } = await this.#begin(options);
    return this.#persist(options, failures, async (gateway, signal) => {
      const { proof } = await gateway.rpc.consistency(request, { signal }).catch(this.#unlessBehind(to));
      // If to's epoch is over, others need a history path, whether or not this client knew.
      await this.#trust.learn(gateway, signal);
      const got = await this.#trust.withHandovers(gateway, signal, () =>
        this.#trust.verifier.claimedConsistency(proof),
      );
      check(got.from.round === from && got.to.header.round === to, "the consistency proof is of other rounds");
      await this.#trust.witness.glance(gateway, got.to, signal);
      return { ...got, to: await this.#trust.withPath(gateway, got.to, signal) };
    });
  }

  async prove(ids: readonly Hash[], options: ProveOptions): Promise<Bundle> {
    checkBundleSize(ids.length);
    const stateIds = ids.map((id) => parseHash(id, "a state ID"));
    const currency = new Currency(this.#nonces.next(), freshnessOf(options, this.#settings));
    const { failures, floor } = await this.#begin(options);
    const { verifier } = this.#trust;
    return this.#persist(options, failures, async (gateway, signal) => {
      const { minRound, nonce } = currency.terms(floor);
      const request = { stateIds, minRound, nonce: nonce && toHex(nonce()), fromEpoch: verifier.epoch };
      const asked = { ...request, heldRound: this.#trust.heldRound() };
      const tell = (why: Refusal | undefined, reason: string, waitMs = 0) => {
        if (why && options.giveUp?.(why, reason, waitMs)) throw new GivenUp(`${gateway.url}: ${reason}`, why);
      };
      const answer = await gateway.rpc.prove(asked, { signal }).catch((error) => {
        tell(refusalIn(error), messageOf(error));
        throw error;
      });
      const { bundle, confirmation, noncePath, heldHash, failure } = answer;
      if (failure) {
        currency.noteFailure();
        const waitMs = Math.min(failure.retryAfterMs, MAX_RETRY_MS);
        tell(refusalOf(failure), printable(failure.message), waitMs);
        if (refusalOf(failure) === "unauthorized") throw new ConnectError(failure.message, Code.Unauthenticated);
        await pause(waitMs, signal);
        throw new UnavailableError(`${refusalOf(failure)}: ${failure.message}`, refusalOf(failure));
      }
      const unpacked = unpackBundle(bundle);
      check(unpacked.states.map((s) => s.stateId).join() === stateIds.join(), "the bundle is about other states");
      verifier.learnAll(unpacked.handovers);
      const signed = { checkpoint: unpacked.checkpoint, confirmation, heldHash };
      const evidence = await this.#trust.evidence(gateway, signed, floor, signal);
      evidence.round.requireRound(options.minRound ?? 0); // of spent states too
      const proved = openBundle(evidence.round, unpacked, ANY_AGE);
      if (proved.states.some(({ outcome }) => outcome === "unspent"))
        currency.require(evidence, noncePath, this.#trust.lowered(floor));
      return proved;
    });
  }

  /** As prove, but asks the other gateways for a sixth vote, which one alone could withhold. */
  async proveToLast(ids: readonly Hash[], options: ProveOptions): Promise<Bundle> {
    const rotation = this.#rotation;
    let bundle = await this.prove(ids, options);
    try {
      for (let asked = 1; asked < rotation.count && bundle.asOf.signers.length === SITTING_SIGNERS; asked++) {
        rotation.after(rotation.at(rotation.current));
        bundle = await this.prove(ids, options);
      }
    } catch {
      // The one that it has stands, unless the caller has cancelled.
      if (options.signal?.aborted && !timedOut(options.signal)) throwIfAborted(options.signal);
    }
    return bundle;
  }

  async *watch(from: number, { signal, timeoutMs = this.#settings.timeoutMs }: CallOptions) {
    let next = checkRound(from);
    await this.#trust.floor(timeoutMs, signal).catch((error) => {
      if (!signal?.aborted) throw error;
    });
    let previous: CertifiedRound | undefined;
    let failures = new Failures(this.#trust);
    for (let gateway = this.#rotation.start(); !signal?.aborted; gateway = this.#rotation.after(gateway)) {
      const watchdog = new Watchdog(this.#settings.patienceMs, signal);
      try {
        for await (const round of this.#follow(gateway, next, previous, watchdog)) {
          yield round;
          if (signal?.aborted) return;
          [next, previous, failures] = [next + 1, round, new Failures(this.#trust)];
          watchdog.reset(this.#settings.patienceMs);
        }
      } catch (error) {
        if (signal?.aborted) return;
        failures.add(gateway, error);
        const all = this.#rotation.gateways.length;
        if (failures.refusing.size === all || (failures.failing.size === all && failures.ms > timeoutMs)) {
          throw failures.worst;
        }
      } finally {
        watchdog.end();
      }
      await pause(Math.min(MIN_RETRY_MS + failures.ms / 4, MAX_RETRY_MS), signal);
    }
  }

  /** One gateway's rounds from `from` on. Each names the one before, so a history path speaks for all held before it. */
  async *#follow(gateway: Gateway, from: number, previous: CertifiedRound | undefined, watchdog: Watchdog) {
    let parent = previous;
    let held: CertifiedRound[] = [];
    let batch = 1; // doubles, so that even a gateway that stalls soon gets a round through
    for await (const { checkpoint } of gateway.rpc.watchRounds({ from: BigInt(from) }, watchdog)) {
      const round = await this.#trust.round(gateway, checkpoint, watchdog.signal);
      const next = parent ? parent.header.round + 1 : from;
      const follows = round.header.round === next && (!parent || round.header.previous === parent.hash);
      check(follows, `round ${round.header.round} does not follow the rounds before ${next}`);
      parent = round;
      held.push(round);
      if (this.#trust.verifier.needsPath(round) && held.length < batch) continue;
      await this.#trust.withPath(gateway, round, watchdog.signal);
      yield* held;
      held = [];
      batch = Math.min(2 * batch, ROUNDS_PER_PATH);
    }
  }

  async #statusOf(gateway: Gateway, signal: AbortSignal): Promise<Status> {
    const status = await gateway.rpc.status({ diagnose: true }, { signal });
    check(status.latest, "the status has no round");
    const latest = await this.#trust.round(gateway, status.latest.checkpoint, signal);
    // A gateway that has heard of no round since its start shows the genesis, which nobody can forge.
    if (!status.paused || latest.header.round !== 0) this.#trust.verifier.requireCurrent(latest);
    return {
      latest,
      gateway: printable(status.gateway),
      paused: status.paused,
      shards: status.cut.map(({ shard }) => shard),
      ranges: status.cut.map(({ shard, first, last }) => ({ shard, first, last })),
      problems: status.problems.map(({ kind, severity, nodes, cause, effect, next }) => ({
        kind: printable(kind),
        severity: printable(severity),
        nodes: nodes.map((name) => printable(name)),
        cause: printable(cause, MAX_CAUSE_LENGTH),
        effect: printable(effect, MAX_CAUSE_LENGTH),
        next: printable(next, MAX_CAUSE_LENGTH),
      })),
      nodes: status.nodes.map(({ name, role, up, ready, leader, round, detail, version }) => ({
        name: printable(name),
        role: printable(role),
        up,
        ready,
        leader,
        round: Number(round),
        detail: printable(detail),
        version: printable(version),
      })),
    };
  }

  /**
   * Throws a gateway's error, unless that denies a round which the client knows to be certified.
   * That is worth asking again, also at the same address: it may be a proxy's.
   */
  #unlessBehind(round = Infinity) {
    return (error: unknown): never => {
      const behind = ConnectError.from(error).code === Code.NotFound && round <= this.#trust.newest;
      throw behind ? new ConnectError(`it lacks round ${round}, which is certified`, Code.Unavailable) : error;
    };
  }

  /** Moves the client on from a gateway that failed, unless the caller cancelled. It throws if the signal has aborted. */
  #leave(gateway: Gateway, signal: AbortSignal | undefined): void {
    if (!signal?.aborted || timedOut(signal)) this.#rotation.after(gateway);
    throwIfAborted(signal);
  }

  /** Runs `ask` on one gateway after another, until it succeeds or time is up. */
  async #persist<T>(
    options: CallOptions,
    failures: Failures,
    ask: (gateway: Gateway, signal: AbortSignal) => Promise<T>,
  ): Promise<T> {
    const { signal, timeoutMs = this.#settings.timeoutMs } = options;
    for (let gateway = this.#rotation.start(); ; gateway = this.#rotation.after(gateway)) {
      try {
        return await within(Math.min(this.#settings.patienceMs, timeoutMs - failures.ms), signal, (s) =>
          ask(gateway, s),
        );
      } catch (error) {
        if (error instanceof GivenUp) throw error;
        this.#leave(gateway, signal);
        failures.add(gateway, error);
      }
      const all = this.#rotation.gateways.length;
      if (
        failures.refusing.size === all ||
        failures.lacking.size === all ||
        !(failures.ms + 2 * MIN_RETRY_MS < timeoutMs)
      )
        throw failures.worst;
      await pause(MIN_RETRY_MS, signal);
    }
  }
}
