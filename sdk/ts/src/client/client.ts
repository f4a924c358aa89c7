import { calls as https } from "../carriers/call.js";
import { Gateway, type Platform, webPlatform } from "../carriers/gateway.js";
import { pageCalls } from "../carriers/page.js";
import { SentSpends } from "../machine/sent.js";
import { mapPooled } from "../pool.js";
import { pause, unlessAborted, within } from "../time.js";
import { type Bundle, intoBundles } from "../verify/bundle.js";
import type { Hash } from "../verify/bytes.js";
import type { ProofFile } from "../verify/file.js";
import type { Json } from "../verify/json.js";
import type { Network } from "../verify/network.js";
import type { Spend } from "../verify/spend.js";
import { type CertifiedRound, type Consistency, Verifier } from "../verify/verifier.js";
import { Courier, type Shared } from "./courier.js";
import type { RoundStore } from "./keeper.js";
import { Nonces } from "./nonce.js";
import { type CallOptions, defaultTimeoutMs, type LookupOptions, type ProveOptions } from "./options.js";
import { Pending } from "./pending.js";
import { Recorder, type Sent } from "./record.js";
import { type RefreshOptions, refresh, refreshBundle } from "./refresh.js";
import { type Accepted, type LookupResult, type SpendResult, UnavailableError } from "./result.js";
import { Rotation } from "./rotation.js";
import { Rounds, type Status } from "./rounds.js";
import { Stream, type StreamOptions } from "./stream.js";
import { Trust } from "./trust.js";
import { type Ended, ListWindow, MAX_WINDOW } from "./window.js";

/**
 * What carries a single spend or lookup. "auto" sends a sealed datagram where the platform can, and uses HTTPS only if
 * datagrams are blocked or a gateway says so. In a browser, it sends a spend by WebSocket if one opens.
 */
export type CallCarrier = "auto" | "datagram" | "https";

/** How long a closed client's connections stay open, if it is telling a gateway of a round. */
const LAST_WORD_MS = 1000;

/** How long a list lets its answers queue. */
const LIST_QUEUE_MS = 1000;

export interface ClientOptions {
  /** Replaces the URLs in the network file. */
  readonly gateways?: readonly string[];
  /** An access token or a device token, if the gateways ask for one. */
  readonly token?: string;
  /**
   * How long one request may take, with its waits for `sent` and `rounds`: by default 15 s, or three rounds if that is longer. If it is not set,
   * a request on a stream also waits for its token's rate limit for as long as others are being answered.
   */
  readonly timeoutMs?: number;
  /**
   * Also takes an "unspent" that no certifiers confirm, if its round is at most this old by the device's clock. A mirror
   * gives no other. A lying gateway's "unspent" can then be that old too.
   */
  readonly maxAgeMs?: number;
  /** Also retries the refusals "overloaded" and "rate limited". A stream keeps to its token's rate without it. */
  readonly retryOverloaded?: boolean;
  /**
   * The wallet's durable record of what it has sent: under Node, `sentInFolder`. It vouches for the keys given to
   * `noteNewKey`. A spend is "refused" if the record shows no other send, and its shard says that it has not
   * logged it. With neither that nor `newSpends`, only a forgery is, and only a last round makes a spend "expired".
   */
  readonly sent?: Sent & Partial<RoundStore>;
  /**
   * Keeps the newest round across restarts, to notice a network that goes back meanwhile. By default `sent`, if it can.
   * If that round cannot be read within the timeout, nothing is sent: a spend is "unknown", and any other call throws.
   */
  readonly rounds?: RoundStore;
  /**
   * The caller's word that no earlier client has sent any spend that this one is given. Any refusal of all its tries is
   * then "refused". Leave it unset in a wallet that sends saved spends again after a restart. In a browser it changes
   * nothing, as a browser may itself send a request twice.
   */
  readonly newSpends?: boolean;
  /** What carries single spends and lookups: by default "auto". */
  readonly calls?: CallCarrier;
  /** Replaces fetch and WebSocket, for a program that needs a tunnel or runs somewhere unusual. */
  readonly platform?: Platform;
}

/**
 * Talks to one network, and trusts the network file and nothing else.
 *
 * - "certified", "conflict", "spent", "unspent" and "expired" come from a proof for the caller's own state ID,
 *   checked against a committee certificate.
 * - An answer is taken only from the newest epoch that the client knows. An older round is read only with a history
 *   path to its epoch's handover.
 * - "unspent" and "expired" were still true after the call began, by five certifiers' signatures of its nonce. No clock
 *   is read, unless the caller gives a maxAgeMs. A spend that is `dead` needs no such word.
 * - No answer is taken from a chain that is found to lack a round which this client has verified.
 * - A spend is never reported "refused" if one of its tries may have been logged, or another request may have, by
 *   this client or by one before it.
 * - "accepted", "refused", "unknown" and the deadline behind "expired" cannot be proved, and are the gateway's word.
 */
export class Client {
  readonly network: Network;
  readonly #shared: Shared;
  readonly #trust: Trust;
  readonly #platform: Platform;
  readonly #gateways: readonly Gateway[];
  readonly #courier: Courier;
  readonly #rounds: Rounds;
  readonly #pending = new Pending();
  #streams: Stream[] = [];

  /** Connects when first used. */
  constructor(network: Network, options: ClientOptions = {}) {
    const { roundMs } = network;
    const { gateways = network.gateways, token, calls, sent, platform = webPlatform } = options;
    checkToken(token);
    this.network = network;
    const settings = {
      network: network.id,
      roundMs,
      patienceMs: 4000 + 2 * roundMs,
      timeoutMs: options.timeoutMs ?? defaultTimeoutMs(roundMs),
      maxAgeMs: options.maxAgeMs,
      retryOverloaded: options.retryOverloaded ?? false,
      patient: options.timeoutMs === undefined,
      newSpends: options.newSpends === true && platform.sendsOnce === true,
    };
    const rounds = options.rounds ?? (keepsRounds(sent) ? sent : undefined);
    this.#trust = new Trust(new Verifier(network), rounds, () => rotation.at(rotation.current));
    const recorder = sent && new Recorder(sent, settings.timeoutMs);
    const remembered = new SentSpends(settings.newSpends && !recorder);
    this.#shared = { settings, trust: this.#trust, sent: remembered, recorder, nonces: new Nonces() };
    this.#platform = platform;
    this.#gateways = gateways.map((url) => new Gateway(url, token, platform));
    const rotation = new Rotation(this.#gateways);
    if (calls === "datagram" && !platform.datagrams) throw new TypeError("this platform cannot send datagrams");
    const fetches = https(roundMs);
    const streaming = () => this.#streams.some((stream) => !stream.closed);
    const overTcp = calls === "https" || platform.sendsOnce ? fetches : pageCalls(fetches, streaming);
    const carriers = {
      datagram: calls === "https" ? undefined : platform.datagrams,
      https: calls === "datagram" ? undefined : overTcp,
    };
    this.#courier = new Courier(this.#shared, rotation, carriers, {
      carrier: carriers.datagram && platform.knocker ? "datagram" : "https",
      mayUseHttps: carriers.https !== undefined,
      knocker: platform.knocker,
      rooms: network.waitingRooms ?? {},
    });
    this.#rounds = new Rounds(this.#shared, rotation);
  }

  /** Replaces the token, as a wallet must before its device token expires. A stream connects again with it. */
  setToken(token: string): void {
    checkToken(token);
    for (const gateway of this.#gateways) gateway.token = token;
  }

  /** Knows every committee that this client has met. */
  get verifier(): Verifier {
    return this.#trust.verifier;
  }

  /** How many answers have failed verification. Honest gateways never give one. */
  get wrongAnswers(): number {
    return this.#trust.wrongAnswers;
  }

  /**
   * Fetches a gateway's key, or connects to it, so that the next spend or lookup saves a round trip. Call it while the
   * user confirms. It sends nothing about the user, and never fails: without it, the next call does the same work.
   */
  prepare(options: CallOptions = {}): Promise<void> {
    return this.#pending.run(options, (o) => this.#courier.prepare(o));
  }

  /**
   * Waits in a gateway's line, and resolves once there is room for the client's next spend. Call it just before a spend
   * that can wait, as in a sale, and then sign and send that at once. With no line it takes a round trip.
   * If that spend still has the refusal "overloaded" or "unreachable", call it again: the client has kept its place.
   *
   * It tells `onWait` how long the wait should be. If that is beyond `timeoutMs`, which is an hour by default, it throws
   * NoTurnError at once. It sends nothing about any state, so giving up leaves nothing in doubt.
   */
  awaitTurn(options: CallOptions = {}): Promise<void> {
    return this.#pending.run(options, (o) => this.#courier.awaitTurn(o));
  }

  /**
   * Sends a spend and waits for its final outcome. It is always safe to call again with the same spend.
   * It throws InvalidError if a field is not hex of the right length, BadAnswerError if gateways only lied, and
   * ForkError if the network has gone back.
   */
  spend(spend: Spend, options: CallOptions = {}): Promise<SpendResult> {
    return this.#pending.run(options, (o) => this.#courier.spend(spend, o));
  }

  /** As spend, but returns as soon as the spend is accepted. Call spend later for the proof. */
  submit(spend: Spend, options: CallOptions = {}): Promise<SpendResult | Accepted> {
    return this.#pending.run(options, (o) => this.#courier.submit(spend, o));
  }

  /** Proves a state spent or unspent, or throws. */
  lookup(stateId: Hash, options: LookupOptions = {}): Promise<LookupResult> {
    return this.#pending.run(options, (o) => this.#courier.lookup(stateId, o));
  }

  /** A state's proof, once it is spent. Check the payload, which may be anyone's. It costs a lookup each round. */
  waitSpent(stateId: Hash, options: CallOptions = {}): Promise<LookupResult & { readonly outcome: "spent" }> {
    return this.#inSteps(options, async (o) => {
      for (let minRound = 0; ; ) {
        try {
          const found = await this.#courier.lookup(stateId, { ...o, minRound });
          if (found.outcome === "spent") return found;
          minRound = found.asOf.header.round + 1;
        } catch (error) {
          // A list on the same token may be taking all its rate.
          if (!(error instanceof UnavailableError) || error.refusal !== "rate limited") throw error;
          await pause(this.network.roundMs, o.signal);
          if (o.signal?.aborted) throw error;
        }
      }
    });
  }

  /**
   * Sends any number of spends on a stream of its own, at the pace of its token and of the network, and returns their
   * results in order. Read each outcome: a list is not all or nothing. If it throws, it is safe to send again.
   */
  spendAll(spends: readonly Spend[], options: CallOptions = {}): Promise<SpendResult[]> {
    return this.#pending.run(options, async (o) => {
      const slackMs = this.network.roundMs + LIST_QUEUE_MS;
      const results = await this.#streamAll(spends, slackMs, o, (stream, spend, each) => stream.spend(spend, each));
      const left = results.filter(wasCrowdedOut).map(({ spend }) => spend);
      const patient = o.timeoutMs === undefined && this.#shared.settings.patient && !o.signal?.aborted;
      // If most are left, it is not the list that holds them up.
      if (!patient || left.length === 0 || left.length > results.length / 2) return results;
      const again = (await this.spendAll(left, o)).values();
      return results.map((result) => (wasCrowdedOut(result) && again.next().value) || result);
    });
  }

  /** As spendAll, for lookups. It throws if one fails, and the answers may be from different rounds. */
  lookupAll(stateIds: readonly Hash[], options: LookupOptions = {}): Promise<LookupResult[]> {
    return this.#streamAll(stateIds, LIST_QUEUE_MS, options, (stream, id, o) => stream.lookup(id, o));
  }

  /** Proves up to 64 states at one round, or throws. `encodeBundle` gives the compact form to pass on. */
  prove(stateIds: readonly Hash[], options: ProveOptions = {}): Promise<Bundle> {
    return this.#pending.run(options, (o) => this.#rounds.prove(stateIds, o));
  }

  /**
   * Proves any number of states, in bundles by round and then by ID. It packs the answers of lookupAll, since each call
   * of prove checks a confirmation of its own. So a bundle has a lookup's votes, which may be fewer than prove's.
   */
  async proveAll(stateIds: readonly Hash[], options: LookupOptions = {}): Promise<Bundle[]> {
    return intoBundles(await this.lookupAll(stateIds, options));
  }

  /** Proves a file's answer again under the newest committee, or throws AnswerDiffersError if the network's is another. */
  refresh(file: Json, options: RefreshOptions = {}): Promise<ProofFile> {
    return this.#inSteps(options, (o) => refresh(this.#rounds, this.verifier, file, o));
  }

  /** As refresh, for a bundle. */
  refreshBundle(bundle: Uint8Array, options: RefreshOptions = {}): Promise<Bundle> {
    return this.#inSteps(options, (o) => refreshBundle(this.#rounds, this.verifier, bundle, o));
  }

  /** Opens a stream, for a terminal or server with many requests. */
  stream(options: StreamOptions = {}): Stream {
    return this.#openStream(this.#shared, options);
  }

  #openStream(shared: Shared, options: StreamOptions): Stream {
    const stream = new Stream(shared, this.#gateways, options);
    this.#streams = [...this.#streams.filter((other) => !other.closed), stream];
    return stream;
  }

  /** Asks each gateway at most once, and reports a pause only if none that answers sees fresh rounds. */
  status(options: CallOptions = {}): Promise<Status> {
    return this.#pending.run(options, (o) => this.#rounds.status(o));
  }

  /** The newest certified round. It is no older than any that this client has verified. */
  latest(options: CallOptions = {}): Promise<CertifiedRound> {
    return this.#pending.run(options, (o) => this.#rounds.round(undefined, o));
  }

  round(number: number, options: CallOptions = {}): Promise<CertifiedRound> {
    return this.#pending.run(options, (o) => this.#rounds.round(number, o));
  }

  /** The last round that is dated at or before a time, or round 0 if none is. It throws until a later round exists. */
  roundAt(date: Date, options: CallOptions = {}): Promise<CertifiedRound> {
    return this.#inSteps(options, (o) => this.#rounds.at(date, o));
  }

  /** The short proof that round `to` descends from round `from`. */
  consistency(from: number, to: number, options: CallOptions = {}): Promise<Consistency> {
    return this.#pending.run(options, (o) => this.#rounds.consistency(from, to, o));
  }

  /** Every round from `from` on, each naming the one before. It rides out pauses, and ends when the signal aborts. */
  async *watchRounds(from: number, options: CallOptions = {}): AsyncGenerator<CertifiedRound, void> {
    const { signal, end } = this.#pending.begin(options);
    try {
      yield* this.#rounds.watch(from, { ...options, signal });
    } finally {
      end();
    }
  }

  /** Runs work that makes several requests, with a signal that also aborts if the client is closed meanwhile. */
  untilClosed<T>(options: CallOptions, work: (options: CallOptions) => Promise<T>): Promise<T> {
    return this.#pending.run(options, work);
  }

  /**
   * Cancels the requests that are under way, and closes the client's streams and connections. Saving its newest round,
   * and telling a gateway that is behind it, may go on for a moment.
   */
  close(): void {
    this.#pending.abort(new Error("the client was closed"));
    for (const stream of this.#streams) stream.close();
    this.#trust.saveRound();
    const { telling } = this.#trust.witness;
    const hangUp = () => this.#platform.close();
    if (telling) within(LAST_WORD_MS, undefined, (signal) => unlessAborted(telling, signal)).then(hangUp, hangUp);
    else hangUp();
  }

  /** Runs a call of several requests, one after another. Its own timeoutMs is for them all. */
  #inSteps<T, O extends CallOptions>(options: O, work: (options: O) => Promise<T>): Promise<T> {
    const { timeoutMs } = options;
    if (timeoutMs === undefined) return this.#pending.run(options, work);
    return this.#pending.run(options, (o) => within(timeoutMs, o.signal, (signal) => work({ ...o, signal })));
  }

  #streamAll<T, R extends Ended>(
    items: readonly T[],
    slackMs: number,
    options: LookupOptions,
    send: (stream: Stream, item: T, options: LookupOptions) => Promise<R>,
  ): Promise<R[]> {
    const settings = { ...this.#shared.settings, retryOverloaded: true };
    const stream = this.#openStream({ ...this.#shared, settings }, {});
    const room = new ListWindow(slackMs);
    const sendAll = (o: LookupOptions) =>
      mapPooled(items, MAX_WINDOW, (item) => room.run(() => send(stream, item, o)), o.signal);
    return this.#pending.run(options, sendAll).finally(() => stream.close());
  }
}

/** Whether a spend may only have run out of time behind the rest of its list. */
function wasCrowdedOut(result: SpendResult): boolean {
  if (result.outcome !== "refused" && (result.outcome !== "unknown" || result.unproven)) return false;
  return !result.refusal || result.refusal === "overloaded" || result.refusal === "unreachable";
}

function keepsRounds(store: Partial<RoundStore> | undefined): store is RoundStore {
  return Boolean(store?.loadRound && store.saveRound);
}

function checkToken(token: string | undefined): void {
  if (token && !/^[\w.~+-]+$/.test(token)) throw new TypeError("the access token has a space or other stray character");
}
