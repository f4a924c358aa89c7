// A request makes tries. A try goes to one gateway by one carrier. It is first opened, which is a Hello or a handshake
// and gives nothing away, and only then is the request sent. So tries can race to open, and a request still leaves once.

import type { Action, Answered, Ask, CarrierName, Ending, Event, Refusal, Refused, TryEvent } from "./events.js";
import { EXTRA_TRY_COST, type Memory } from "./memory.js";
import type { Legacy } from "./sent.js";
import * as waits from "./waits.js";

/** This many datagrams in a row that draw nothing show that a gateway is silent. */
const MAX_UNANSWERED = 2;
/** Bounds the Retries that one try obeys, as anyone on the path can send one. */
const MAX_COOKIES = 3;
/** After this many tries whose Hellos drew keys and whose requests drew nothing, the path is taken to drop requests. */
const MAX_SILENCES = 2;
/** If it has lost a Hello too, it may only be congested, which HTTPS would make worse. */
const MAX_SILENCES_IF_LOSSY = 5;
/** How many busy gateways a request asks before it takes their refusal. */
const MAX_BUSY = 2;
const MAX_OPEN_TRIES = 8;

interface Try {
  readonly number: number;
  readonly carrier: CarrierName;
  readonly gateway: number;
  /** The budget paid for it, because another's answer was overdue. */
  readonly extra: boolean;
  readonly openedAt: number;
  /** The request has not left; it has, and the gateway is relied on; it has, and the gateway is only listened to. */
  stage: "opening" | "active" | "silent" | "closed";
  /** It has been asked again after another's refusal. */
  lastCall?: boolean;
  /** It showed life but gave no answer within its limit, so only an answer counts now. */
  outstayed?: boolean;
  /** It brought the first acceptance. */
  accepting?: boolean;
  /** It is listened to with no limit. */
  kept?: boolean;
  noticed?: boolean;
  /** Only its Key has told it when its answer is due. */
  quiet?: boolean;
  sentAt: number;
  repeatAt: number;
  limitAt: number;
  roundTripMs: number;
  /** Counts of datagrams sent since a reply, of Retries obeyed, and of parts that came without the rest. */
  unanswered: number;
  cookies: number;
  parts: number;
}

/** One spend or lookup, across all its tries. After each step, take its `actions`, and wait for an event or `wakeAt`. */
export class Machine {
  readonly actions: Action[] = [];
  /** The deadline that an earlier request was promised. No round before it can show an expiry. */
  readonly minRound: number;
  finished = false;

  readonly #memory: Memory;
  readonly #ask: Ask;
  readonly #began: number;
  #giveUpAt: number;
  /** An earlier spend of the state was left accepted or unknown. */
  readonly #unsettled: boolean;
  readonly #tries: Try[] = [];
  #now: number;

  /** The one timer that opens another try, and that try's carrier and gateway. */
  #nextAt = Infinity;
  #carrier: CarrierName;
  #cursor: number;
  /** How many more gateways may be tried without a pause. */
  #left: number;
  /** The client's current gateway, as this request last knew it. */
  #seenAt: number;
  /** These double the waits: tries opened since one was sent, tries that fell silent since an answer, and pauses. */
  #opens = 0;
  #silences = 0;
  #pauses = 0;

  /** What is known of datagrams: since when they have drawn nothing, and whether any, or a sealed one, has drawn a reply. */
  #quietFrom: number;
  #heard = false;
  #served = false;
  /** A Hello has drawn a key before an earlier one did. */
  #lossy = false;
  /** HTTPS is being opened since none has, and the request has not left by it. */
  #fellBack = false;
  /** A gateway whose Hello drew nothing. */
  #deafAt: number | undefined;
  /** A gateway that has offered HTTPS. */
  #roomAt: number | undefined;

  /** Set once a try has ended without the gateway's word that it logged nothing. */
  #maybeLogged = false;
  /** Of the first acceptance. */
  #deadline = 0;
  /** The latest refusal, unless a try has been lost since. */
  #refusal: Refusal | undefined;
  #retryAfterMs = 0;
  /** It came from a busy gateway, or was passed over, and no pause has followed. */
  #busy = false;
  #busyCount = 0;
  /** Refusals since the last pause that another gateway might not give. */
  #passedOver = 0;
  /** LAST_OPEN_MS has been given. */
  #waited = false;
  /** Some refusal came with `notLogged`. */
  #hadWord = false;

  constructor(memory: Memory, now: number, ask: Ask) {
    this.#memory = memory;
    this.#ask = ask;
    this.#now = this.#began = this.#quietFrom = now;
    this.#cursor = this.#seenAt = memory.place.current;
    this.#left = this.#gateways;
    this.#giveUpAt = now + ask.timeoutMs;
    const promised = memory.sent.begin(ask);
    this.#unsettled = promised !== undefined;
    this.minRound = (ask.spend && promised) ?? 0;
    this.#carrier = ask.carrier;
    if (this.#mayFallBack && now < memory.blockedUntil) this.#carrier = "https";
    this.#openNext();
  }

  /** When the request needs a tick. */
  get wakeAt(): number {
    if (this.finished) return Infinity;
    return Math.min(this.#giveUpAt, this.#nextAt, ...this.#open.map((t) => Math.min(t.repeatAt, t.limitAt)));
  }

  step(now: number, event: Event): void {
    if (this.finished) return;
    this.#now = now;
    if ("try" in event) this.#stepTry(event);
    else if (event.kind === "missed") this.#missed();
    else if (event.kind === "cancel") this.#stop();
    else if (now >= this.#giveUpAt) this.#timeOut();
    else this.#tick();
  }

  #missed(): void {
    this.#moveTo(this.#seenAt + 1); // as for any unproven expiry
    this.#finish("answer", { maybeLogged: true });
  }

  #timeOut(): void {
    // Otherwise a gateway that never answers would hold every request with a short timeout.
    if (this.#has("active")) this.#moveTo(this.#seenAt + 1);
    this.#stop();
  }

  #tick(): void {
    for (const t of this.#tries) {
      if (t.stage === "closed" || this.#now < Math.min(t.limitAt, t.repeatAt)) continue;
      if (this.#now < t.limitAt) {
        if (t.unanswered < MAX_UNANSWERED) this.#transmit(t, "repeat");
        else if (t.lastCall) this.#lose(t);
        else this.#fallSilent(t);
      } else if (t.stage === "active" && this.#gateways > 1) {
        [t.limitAt, t.outstayed] = [this.#limitAt, true];
        this.#fallSilent(t);
      } else if (this.#mayHold(t)) {
        this.#keep(t);
      } else {
        this.#lose(t);
      }
    }
    if (!this.finished && this.#now >= this.#nextAt) this.#openNext();
  }

  #stepTry(event: TryEvent): void {
    const t = this.#tries[event.try];
    if (!t || t.stage === "closed") return;
    const accepted = Boolean(this.#ask.spend && !this.#deadline && event.deadline);
    if (accepted) [this.#deadline, this.#maybeLogged, t.accepting] = [event.deadline ?? 0, true, true];
    if (t.carrier === "datagram" && event.kind !== "ready" && event.kind !== "lost") this.#hearDatagram(t, event);
    switch (event.kind) {
      case "ready":
      case "key": {
        const mostMs = event.kind === "ready" && t.carrier === "datagram" ? waits.MAX_KEPT_ROUND_TRIP_MS : Infinity;
        if (t.stage === "opening") this.#ready(t, Math.min(event.roundTripMs, mostMs), event.expectMs);
        break;
      }
      case "heard":
        // A datagram that is not sealed could be anyone's.
        if (t.stage === "silent" && t.carrier !== "datagram" && !t.outstayed) this.#relyOn(t);
        break;
      case "cookie":
        if (t.cookies++ >= MAX_COOKIES) break;
        [t.unanswered, t.quiet] = [0, false];
        this.#transmit(t, "repeat");
        break;
      case "notice":
        this.#notice(t, event.expectMs, accepted);
        break;
      case "part":
        if (t.outstayed) break;
        this.#relyOn(t);
        t.repeatAt = this.#backOff(waits.PART_MS, t.parts++);
        break;
      case "silent":
        if (t.stage === "active") this.#fallSilent(t);
        break;
      case "stale":
        if (t.openedAt === this.#began) this.#left = this.#gateways; // an old kept key is no failure of the gateway
        this.#lose(t);
        break;
      case "lost":
        this.#lose(t, event.unsent);
        break;
      case "inconclusive":
        // Another gateway would cost a stream a connection, and a change of leader is the usual cause.
        if (this.#carrier === "stream") this.#left = 0;
        this.#close(t);
        this.#doubt(event.retryAfterMs);
        this.#afterFailure();
        break;
      case "overdue":
        this.#overdue(t);
        break;
      case "refused":
        this.#refused(t, event);
        break;
      case "answered":
        this.#answered(t, event);
    }
  }

  /** Notes that datagrams get through, however late, and drops HTTPS unless the request has left by it. */
  #hearDatagram(t: Try, { kind }: TryEvent): void {
    const sealed = t.stage !== "opening" && kind !== "heard" && kind !== "cookie" && kind !== "stale";
    if (sealed) [this.#served, this.#silences] = [true, 0];
    else if (this.#heard) return;
    this.#heard = true;
    this.#memory.blockedUntil = 0;
    if (!this.#fellBack) return;
    this.#fellBack = false;
    this.#carrier = "datagram";
    this.#nextAt = this.#backOff(waits.HELLO_MS, this.#opens);
    this.#closeOpening("https");
  }

  #ready(t: Try, roundTripMs: number, expectMs = 0): void {
    const overtaken = (other: Try) => other.stage === "opening" && other.openedAt < t.openedAt;
    const earlier = t.carrier === "datagram" && this.#tries.find(overtaken);
    if (earlier) [this.#lossy, this.#deafAt] = [true, earlier.gateway];
    const maxSilences = this.#lossy ? MAX_SILENCES_IF_LOSSY : MAX_SILENCES;
    if (t.carrier !== this.#carrier || (!t.extra && this.#has("active"))) {
      this.#close(t);
    } else if (this.#mayFallBack && this.#silences >= maxSilences) {
      this.#closeOpening("datagram");
      this.#fallBack();
    } else {
      t.roundTripMs = roundTripMs;
      this.#send(t);
      if (!expectMs || t.carrier !== "datagram") return;
      // It asks again in time to hear of a refusal or the acceptance before it gives up.
      this.#expect(t, Math.min(expectMs, this.#giveUpAt - this.#now - 2 * waits.replyMs(roundTripMs)), true);
      t.quiet = true;
    }
  }

  #send(t: Try): void {
    if (this.#fellBack) this.#memory.blockedUntil = this.#now + waits.BLOCKED_FOR_MS;
    this.#fellBack = false;
    [t.sentAt, t.limitAt] = [this.#now, this.#limitAt];
    this.#relyOn(t);
    this.#transmit(t, "send");
    [this.#opens, this.#cursor] = [0, t.gateway + 1];
    if (t.extra) return;
    // A lookup of an unsettled state waits for a spend that its gateway holds.
    const roundMs = this.#ask.spend || this.#unsettled ? this.#memory.policy.roundMs : 0;
    if (this.#gateways > 1) this.#nextAt = this.#now + waits.LATE_BY_MS + t.roundTripMs + roundMs;
    // A shard's refusal says nothing against the gateway that passed it on.
    if (!this.#refusal || this.#busy) this.#moveTo(t.gateway);
  }

  /** Makes a try one to wait for. If it was not, the search for another gateway stops. */
  #relyOn(t: Try): void {
    t.unanswered = 0;
    if (t.stage === "active") return;
    t.stage = "active";
    this.#nextAt = Infinity;
    this.#closeOpening(t.carrier);
  }

  #transmit(t: Try, kind: "send" | "repeat"): void {
    this.actions.push({ kind, try: t.number });
    if (t.carrier !== "datagram" || t.stage !== "active") return;
    t.repeatAt = this.#backOff(waits.replyMs(t.roundTripMs), t.unanswered++ + Math.max(this.#silences - 1, 0));
  }

  #notice(t: Try, expectMs: number, accepted: boolean): void {
    if (this.#ask.untilAccepted && this.#deadline) {
      this.#moveTo(t.gateway);
      this.#finish("accepted", { maybeLogged: true });
      return;
    }
    if (t.outstayed) return;
    this.#relyOn(t);
    if (t.carrier !== "datagram" || t.parts > 0) return; // or the answer has overtaken it
    // Later notices answer repeats, so they come once the gateway has missed the time that it gave.
    this.#expect(t, expectMs, (accepted && !t.quiet) || !t.noticed);
    t.quiet = false;
  }

  /** Takes a gateway's word on when its answer is due. Only its first word puts off asking another. */
  #expect(t: Try, expectMs: number, first: boolean): void {
    const replyMs = waits.replyMs(t.roundTripMs);
    t.repeatAt = this.#now + Math.min(Math.max(expectMs, replyMs), waits.MAX_EXPECT_MS);
    if (first) this.#nextAt = Math.max(this.#nextAt, t.repeatAt + replyMs);
    [t.noticed, t.unanswered] = [true, 0];
  }

  #fallSilent(t: Try): void {
    [t.stage, t.repeatAt] = ["silent", Infinity];
    if (t.carrier === "datagram") [this.#silences, this.#quietFrom] = [this.#silences + 1, this.#now];
    if (this.#has("active")) return;
    [this.#busy, this.#cursor] = [false, t.gateway + 1];
    this.#openNext();
  }

  /** Ends a try that got no answer. If it never left, an earlier refusal still stands. */
  #lose(t: Try, unsent = false): void {
    if (t.carrier === "datagram" && t.stage === "opening") this.#deafAt = t.gateway;
    if (!unsent && t.stage !== "opening") this.#doubt(0);
    this.#close(t);
    this.#afterFailure();
  }

  /**
   * Whether a try's gateway has accepted the spend, or may have. A call over HTTPS hears
   * of that only with its outcome, so the first that is still open stands for it.
   */
  #mayHold(t: Try): boolean {
    if (t.accepting) return true;
    const awaitsOutcome = Boolean(this.#ask.spend) && !this.#ask.untilAccepted;
    return t.carrier === "https" && t.stage !== "opening" && awaitsOutcome && !this.#open.some(({ kept }) => kept);
  }

  /**
   * Goes on as if a try were lost, but still takes its answer. Its gateway tells of an expiry
   * only once, and at a round, which no limit in seconds can foresee.
   */
  #keep(t: Try): void {
    [t.stage, t.outstayed, t.kept, t.repeatAt, t.limitAt] = ["silent", true, true, Infinity, Infinity];
    this.#doubt(0);
    this.#afterFailure();
  }

  #doubt(retryAfterMs: number): void {
    [this.#maybeLogged, this.#refusal, this.#retryAfterMs, this.#busy] = [true, undefined, retryAfterMs, false];
  }

  /**
   * Leaves the other gateways a moment, since this one alone may be cut off from the shard.
   * An only address may be a proxy's, with others behind it, so it is asked once more.
   */
  #overdue(t: Try): void {
    const end = this.#now + waits.OVERDUE_MS;
    [this.#cursor, this.#left] = [t.gateway + 1, this.#gateways - 1];
    if (end < this.#giveUpAt) [this.#giveUpAt, this.#left] = [end, Math.max(this.#left, 1)];
    this.#close(t);
    this.#doubt(0);
    this.#afterFailure();
  }

  #refused(t: Try, { refusal, retryAfterMs, busy, notLogged, httpsRoom }: Refused): void {
    const tookMs = t.stage === "opening" ? 0 : this.#now - t.sentAt;
    this.#close(t);
    [this.#refusal, this.#retryAfterMs, this.#busy] = [refusal, retryAfterMs, busy];
    if (busy) {
      if (httpsRoom && this.#mayFallBack) this.#roomAt = t.gateway;
      else this.#memory.throttle(t.gateway).noteBusy(this.#now, t.carrier, tookMs, retryAfterMs);
      [this.#busyCount, this.#cursor, this.#left] = [this.#busyCount + 1, t.gateway + 1, this.#gateways - 1];
    }
    this.#hadWord ||= notLogged;
    // This gateway alone may lack the token, or be cut off from a shard that another hears.
    const own = refusal === "unauthorized" || (refusal === "no quorum" && this.#hadWord && !notLogged);
    if (refusal === "invalid") {
      this.#finish("refused", {}); // the caller has checked that it is forged, so no shard logs it
    } else if (this.#has("active")) {
      // A refusal speaks only for its own try, so the other decides.
    } else if (busy && this.#busyCount < MAX_BUSY) {
      this.#leaveBusy(t);
    } else if (own && this.#passedOver + 1 < this.#gateways) {
      [this.#busy, this.#cursor, this.#left] = [true, t.gateway + 1, this.#gateways - ++this.#passedOver];
      this.#leaveBusy(t);
    } else {
      this.#afterRefusal(t.gateway);
    }
  }

  /** Asks another gateway, unless one is being asked: on a full link, its reply is only late. */
  #leaveBusy(t: Try): void {
    this.#closeOpening(t.carrier, t.gateway);
    if (!this.#has("opening") || this.#nextAt === Infinity) this.#openNext();
  }

  #answered(t: Try, answer: Answered): void {
    // It may have had to connect first. A pending state shows nothing, as the first gateway may be waiting for its proof.
    const prompt = answer.finding !== "pending" && this.#now - t.openedAt < waits.LATE_BY_MS + 3 * t.roundTripMs;
    if (answer.finding === "unproven") {
      this.#moveTo(t.gateway + 1); // if this gateway lied, the next can show it
    } else if (!t.extra || prompt) {
      // A prompt extra try shows room to spare. After a slow one, the shard or the committee may be what is slow.
      if (t.extra) this.#memory.earn(EXTRA_TRY_COST);
      this.#moveTo(t.gateway);
    }
    this.#memory.answeredAt = this.#now;
    const { finding } = answer;
    this.#finish("answer", finding === "bound" ? { boundTo: answer.payload } : { maybeLogged: finding === "unproven" });
  }

  /** Opens a try at the next gateway that can take one. Beside a try that is relied on, the budget must pay for it. */
  #openNext(): void {
    const extra = this.#has("active");
    this.#nextAt = Infinity;
    if (!extra && this.#now >= this.#blockedAt) {
      this.#fallBack();
      return;
    }
    let heldAt: number | undefined;
    const candidates = this.#busy && !extra ? this.#left : this.#gateways; // after a busy one, only the others
    for (let passed = 0; passed < candidates; passed++) {
      const gateway = (this.#cursor + passed) % this.#gateways;
      // Another try by datagram has a new socket, and goes to another of the gateway's addresses.
      const suffices = (t: Try) => !t.kept && (t.stage === "active" || t.carrier !== "datagram");
      if (this.#open.some((t) => t.gateway === gateway && suffices(t))) continue;
      const throttle = this.#memory.throttle(gateway);
      // A gateway answers for a spend that it may hold even when it is busy.
      if (this.#deadline || this.#unsettled || !throttle.holds(this.#now, this.#memory.policy.random)) {
        if (extra && !this.#memory.payForExtraTry()) return;
        [this.#cursor, this.#left] = [gateway + 1, Math.max(this.#left - passed - 1, 0)];
        this.#openAt(gateway, extra);
        return;
      }
      [heldAt, this.#retryAfterMs] = [gateway, throttle.retryAfterMs];
    }
    if (extra) return;
    if (this.#busy && (this.#refusal === "unauthorized" || this.#fellBack) && this.#isOpening && !this.#waited) {
      [this.#waited, this.#nextAt] = [true, this.#now + waits.LAST_OPEN_MS];
    } else if (this.#busy) {
      this.#afterRefusal(this.#seenAt);
    } else if (heldAt !== undefined) {
      this.#refusal = "overloaded"; // in the gateway's name
      this.#afterRefusal(heldAt);
    }
  }

  #openAt(gateway: number, extra: boolean): void {
    const [number, carrier] = [this.#freeNumber(), this.#carrier];
    const times = { openedAt: this.#now, sentAt: 0, repeatAt: Infinity, limitAt: this.#limitAt, roundTripMs: 0 };
    const counts = { unanswered: 0, cookies: 0, parts: 0 };
    this.#tries[number] = { number, carrier, gateway, extra, stage: "opening", ...times, ...counts };
    this.actions.push({ kind: "open", try: number, carrier, gateway });
    if (extra) return;
    const nextAt =
      carrier === "datagram"
        ? this.#backOff(waits.HELLO_MS, this.#opens + Math.max(this.#silences - 1, 0))
        : this.#backOff(waits.HANDSHAKE_MS, this.#opens);
    this.#nextAt = Math.min(nextAt, this.#blockedAt);
    this.#opens++;
  }

  /** The lowest number that is not in use. If all are, it closes the oldest try that is not relied on. */
  #freeNumber(): number {
    const closed = this.#tries.find((t) => t.stage === "closed");
    const [oldest] = this.#tries.filter((t) => t.stage !== "active").sort((a, b) => a.openedAt - b.openedAt);
    if (closed || !oldest || this.#tries.length < MAX_OPEN_TRIES) return closed?.number ?? this.#tries.length;
    this.#maybeLogged ||= oldest.stage === "silent";
    this.#close(oldest);
    return oldest.number;
  }

  /** Opens HTTPS because datagrams do not get through. Their tries are still listened to. */
  #fallBack(): void {
    this.#fellBack = true;
    this.#useHttps(this.#seenAt);
  }

  #useHttps(gateway: number): void {
    [this.#carrier, this.#cursor, this.#left, this.#opens, this.#busy] = ["https", gateway, this.#gateways, 0, false];
    this.#openNext();
  }

  /** Goes on from a try that ended with neither an answer nor a refusal. */
  #afterFailure(): void {
    if (this.#has("active")) return;
    if (this.#left > 0 || this.#busy) this.#openNext();
    else if (this.#isOpening && this.#nextAt !== Infinity)
      return; // it gets the rest of its time
    else if (this.#mayFallBack && !this.#served && !this.#refusal)
      this.#fallBack(); // closed ports, or false keys
    else this.#pause();
  }

  /** Decides whether the latest refusal, which came from this gateway, ends the request. */
  #afterRefusal(gateway: number): void {
    this.#closeOpening(this.#carrier);
    this.#nextAt = Infinity;
    const overloaded = this.#refusal === "overloaded" || this.#refusal === "rate limited";
    // It may be this gateway's alone, as no shard has been heard from.
    const own = this.#refusal === "no quorum" && !this.#hadWord;
    const inDoubt = this.#maybeLogged && this.#ask.spend;
    if (this.#busy && this.#roomAt !== undefined && this.#mayFallBack) {
      this.#useHttps(this.#roomAt);
    } else if (own && this.#mayFallBack && this.#deafAt !== undefined && this.#deafAt !== gateway) {
      // That one may take only HTTPS, as behind a proxy.
      [this.#fellBack, this.#carrier, this.#cursor, this.#deafAt] = [true, "https", this.#deafAt, undefined];
      [this.#left, this.#opens, this.#busy] = [1, 0, true];
      this.#openNext();
    } else if (this.#refusal === "no quorum") {
      // Only the gateway that took a spend tells of its expiry. While the shard is down, any other just refuses it.
      if (this.#deadline) this.actions.push({ kind: "check rounds", gateway });
      this.#pause();
    } else if (inDoubt && this.#refusal === "unauthorized" && !this.#deadline && !this.#has("silent")) {
      this.#stop(); // only the caller can mend a token, so it is told at once, though the spend is unknown
    } else if (inDoubt || (overloaded && this.#memory.policy.retryOverloaded)) {
      this.#pause();
    } else if (this.#has("silent")) {
      this.#askSilentAgain();
    } else {
      this.#stop();
    }
  }

  /** A gateway that was only slow then refuses too, and the spend need not be unknown. */
  #askSilentAgain(): void {
    for (const t of this.#tries) {
      if (t.stage !== "silent" || t.carrier !== "datagram") continue;
      t.lastCall = true;
      this.#relyOn(t);
      this.#transmit(t, "repeat");
    }
  }

  /** Waits before the next try. It makes none that the timeout would cut off, which would turn a refusal into unknown. */
  #pause(): void {
    const { policy, place, answeredAt } = this.#memory;
    const noQuorum = this.#refusal === "no quorum";
    const mostMs = noQuorum && this.#hadWord ? waits.MAX_PAUSE_AFTER_WORD_MS : waits.MAX_RETRY_MS;
    this.#nextAt = this.#now + waits.pauseMs(policy, this.#pauses++, this.#retryAfterMs, mostMs);
    [this.#opens, this.#left, this.#busy, this.#passedOver] = [0, this.#gateways, false, 0];
    if (this.#fellBack) {
      // HTTPS has failed too, so datagrams were not the trouble.
      [this.#fellBack, this.#carrier, this.#quietFrom] = [false, "datagram", this.#nextAt];
      this.#closeOpening("https");
    }
    const gatewayIsUp = this.#refusal || this.#retryAfterMs > 0;
    // Another shard's proofs do not show that the gateway can reach this one.
    const since = noQuorum ? this.#began : Math.max(this.#began, answeredAt);
    if (this.#carrier === "stream" && gatewayIsUp && this.#now - since < waits.STAY_MS) {
      this.#cursor = this.#seenAt = place.current;
    }
    if (this.#nextAt + Math.min(1000, this.#ask.timeoutMs / 8) < this.#giveUpAt) return;
    this.#nextAt = Infinity;
    if (!this.#has("silent")) this.#stop();
  }

  /** Ends the request with the outcome that stands. */
  #stop(): void {
    if (this.#has("active") || this.#has("silent")) this.#doubt(0);
    if (this.#refusal && !(this.#ask.spend && this.#maybeLogged)) this.#finish("refused", { refused: true });
    else this.#finish("unknown", { maybeLogged: this.#maybeLogged });
  }

  #finish(own: Ending["outcome"], legacy: Legacy): void {
    for (const t of this.#open) this.#close(t);
    const outcome = this.#memory.sent.end(this.#ask, legacy, this.#deadline) ? "sent before" : own;
    const refusal = own === "answer" || own === "accepted" ? undefined : this.#refusal;
    this.#memory.earn(1);
    this.finished = true;
    this.actions.push({ kind: "finish", outcome, refusal, retryAfterMs: this.#retryAfterMs });
  }

  #moveTo(place: number): void {
    const gateway = place % this.#gateways;
    if (gateway !== this.#seenAt && this.#memory.place.move(this.#seenAt, gateway)) this.#seenAt = gateway;
  }

  #close(t: Try): void {
    t.stage = "closed";
    this.actions.push({ kind: "close", try: t.number });
  }

  #closeOpening(carrier: CarrierName, gateway?: number): void {
    for (const t of this.#tries) {
      if (t.stage === "opening" && t.carrier === carrier && t.gateway === (gateway ?? t.gateway)) this.#close(t);
    }
  }

  #has(stage: Try["stage"]): boolean {
    return this.#tries.some((t) => t.stage === stage);
  }

  /** When a wait that begins now ends. */
  #backOff(firstMs: number, doublings: number): number {
    return this.#now + waits.backOff(this.#memory.policy, firstMs, doublings);
  }

  get #open(): Try[] {
    return this.#tries.filter((t) => t.stage !== "closed");
  }

  /** Whether a try is being opened by the carrier that is now in use. */
  get #isOpening(): boolean {
    return this.#tries.some((t) => t.stage === "opening" && t.carrier === this.#carrier);
  }

  get #gateways(): number {
    return this.#memory.place.count;
  }

  /** The limit of a try that is relied on from now. */
  get #limitAt(): number {
    return this.#now + waits.tryLimitMs(this.#memory.policy.roundMs, this.#ask.spend !== undefined);
  }

  get #mayFallBack(): boolean {
    return this.#carrier === "datagram" && this.#ask.mayUseHttps;
  }

  /** When datagrams count as blocked, unless one is heard first. */
  get #blockedAt(): number {
    return this.#mayFallBack && !this.#heard ? this.#quietFrom + waits.BLOCKED_AFTER_MS : Infinity;
  }
}
