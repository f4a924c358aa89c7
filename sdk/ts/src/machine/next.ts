import type { Action, Ask, CarrierName, Ending, Refusal } from "./events.js";
import type { Memory } from "./memory.js";
import type { Legacy } from "./sent.js";
import type { Throttle } from "./throttle.js";
import type { Try } from "./try.js";
import * as waits from "./waits.js";

const MAX_OPEN_TRIES = 8;
/** So many are sent while HTTPS is being opened. Their waits go on from those of the Hellos before. */
const [MAX_RACING_HELLOS, HELLOS_BEFORE_HTTPS] = [2, 3];

/** A request's state, and the choice of its next try or of its end. Machine adds what each event does. */
export abstract class Course {
  readonly actions: Action[] = [];
  /** The deadline that an earlier request was promised. No round before it can show an expiry. */
  readonly minRound: number;
  finished = false;

  protected readonly memory: Memory;
  protected readonly ask: Ask;
  protected readonly began: number;
  giveUpAt: number;
  /** An earlier spend of the state is under way, or was left accepted or unknown. */
  protected unsettled: boolean;
  /** It waits behind such a spend. */
  #queued = false;
  protected readonly tries: Try[] = [];
  protected now: number;

  /** The one timer that opens another try, and that try's carrier and gateway. */
  protected nextAt = Infinity;
  protected carrier: CarrierName;
  protected cursor: number;
  /** How many more gateways may be tried without a pause. */
  protected left: number;
  /** The client's current gateway, as this request last knew it. */
  protected seenAt: number;
  /** These double the waits: tries opened since one was sent, tries that fell silent since an answer, and pauses. */
  protected opens = 0;
  protected silences = 0;
  protected pauses = 0;
  /** `nextAt` ends a pause. */
  protected paused = false;
  /** Its place in the stream's pace, until it is sent. */
  protected turn = 0;
  /** An extra try has been opened since the request was last sent. */
  protected askedTwice = false;

  /** What is known of datagrams: since when they have drawn nothing, and whether any, or a sealed one, has drawn a reply. */
  protected quietFrom: number;
  protected heard = false;
  protected served = false;
  /** HTTPS is being opened since none has, and the request has not left by it. */
  protected fellBack = false;
  /** A gateway whose Hello drew nothing. */
  protected deafAt: number | undefined;
  /** A gateway that has offered HTTPS. */
  protected roomAt: number | undefined;

  /** Set once a try has ended without the gateway's word that it logged nothing. */
  protected maybeLogged = false;
  /** Set once a try has ended unaccounted for. It may get the spend logged at any later time. */
  #stray = false;
  /** Of the first acceptance. */
  protected deadline = 0;
  /** The latest refusal, unless a try has been lost since. */
  protected refusal: Refusal | undefined;
  protected retryAfterMs = 0;
  /** It came from a busy gateway, or was passed over, and no pause has followed. */
  protected busy = false;
  /** Refusals since the last pause that another gateway might not give. */
  protected passedOver = 0;
  /** LAST_OPEN_MS has been given. */
  #waited = false;
  /** Some refusal came with `notLogged`. */
  protected hadWord = false;
  /** The spend has lapsed, and each try now sends a lookup of its state. */
  protected confirming = false;

  constructor(memory: Memory, now: number, ask: Ask) {
    this.memory = memory;
    this.ask = ask;
    this.now = this.began = this.quietFrom = now;
    if (ask.calledBy !== undefined) memory.place.move(memory.place.current, ask.calledBy);
    this.cursor = this.seenAt = memory.place.current;
    this.left = this.gateways;
    this.giveUpAt = now + ask.timeoutMs;
    const promised = memory.sent.begin(ask);
    this.unsettled = promised !== undefined;
    this.minRound = (ask.spend && promised) ?? 0;
    this.carrier = ask.carrier;
    if (this.mayFallBack && now < memory.blockedUntil) this.carrier = "https";
    this.#queued =
      this.carrier === "https" && this.unsettled && !this.#isUrgent && ask.calledBy === undefined && this.#allBusy;
    if (this.#queued) memory.sent.countQueued(ask, 1);
    this.openNext();
  }

  /** When the request needs a tick. */
  get wakeAt(): number {
    if (this.finished) return Infinity;
    return Math.min(this.endsAt, this.nextAt, ...this.open.map((t) => Math.min(t.repeatAt, t.limitAt)));
  }

  /** Makes a try one to wait for. If it was not, the search for another gateway stops. */
  protected relyOn(t: Try): void {
    t.unanswered = 0;
    if (t.stage === "active") return;
    [t.stage, this.nextAt, this.paused] = ["active", Infinity, false];
    this.closeOpening(t.carrier);
  }

  protected transmit(t: Try, kind: "send" | "repeat"): void {
    this.actions.push({ kind, try: t.number });
    if (t.carrier !== "datagram" || t.stage !== "active") return;
    t.repeatAt = this.backOff(waits.replyMs(t.roundTripMs), t.unanswered++ + Math.max(this.silences - 1, 0));
  }

  protected doubt(retryAfterMs: number): void {
    [this.maybeLogged, this.refusal, this.retryAfterMs, this.busy] = [true, undefined, retryAfterMs, false];
  }

  /** Asks another gateway, unless one is being asked: on a full link, its reply is only late. */
  protected leaveBusy(t: Try): void {
    this.closeOpening(t.carrier, t.gateway);
    if (!this.has("opening") || this.nextAt === Infinity) this.openNext();
  }

  /** Opens a try at the next gateway that can take one. Beside a try that is relied on, the budget must pay for it. */
  protected openNext(): void {
    const extra = this.has("active");
    this.nextAt = Infinity;
    if (this.#queued && this.#staysQueued()) return;
    if (!extra && this.now >= this.#blockedAt) {
      this.fallBack();
      return;
    }
    if (!extra && this.#isPaced && this.#awaitsTurn()) return;
    let heldAt: number | undefined;
    const candidates = this.busy && !extra ? this.left : this.gateways; // after a busy one, only the others
    for (let passed = 0; passed < candidates; passed++) {
      const gateway = (this.cursor + passed) % this.gateways;
      // Another try by datagram has a new socket, and goes to another of the gateway's addresses.
      const suffices = (t: Try) => !t.kept && (t.stage === "active" || t.carrier !== "datagram");
      if (this.open.some((t) => t.gateway === gateway && suffices(t))) continue;
      const throttle = this.throttle(gateway);
      // A gateway answers for a spend that it may hold even when it is busy.
      if (this.#isUrgent || this.unsettled || gateway === this.ask.calledBy || !throttle.holds(this.now)) {
        if (extra && !this.memory.budget.take()) return;
        [this.cursor, this.left] = [gateway + 1, Math.max(this.left - passed - 1, 0)];
        this.openAt(gateway, extra);
        return;
      }
      [heldAt, this.retryAfterMs] = [gateway, throttle.retryAfterMs];
    }
    if (extra) return;
    if (this.busy && (this.refusal === "unauthorized" || this.fellBack) && this.#isOpening && !this.#waited) {
      [this.#waited, this.nextAt] = [true, this.now + waits.LAST_OPEN_MS];
    } else if (this.busy) {
      this.afterRefusal(this.seenAt);
    } else if (heldAt !== undefined) {
      this.refusal = "overloaded"; // in the gateway's name
      this.afterRefusal(heldAt);
    }
  }

  /**
   * A call over HTTPS hears nothing until its outcome. Once even refusals take longer than callers wait before they ask
   * again, each call for a state would excuse the next from being held back. So while every gateway is busy, it waits
   * until the spends ahead of it have ended. If they were all refused, it is an ordinary request. If not, or if half of
   * its timeout has gone, it is sent.
   */
  #staysQueued(): boolean {
    const [ahead, mayBeHeld] = this.memory.sent.ahead(this.ask.id);
    const next = this.now + waits.QUEUE_CHECK_MS;
    if (ahead && next <= this.began + this.ask.timeoutMs / 2 && this.#allBusy) {
      this.nextAt = next;
      return true;
    }
    this.unsettled = ahead || mayBeHeld;
    this.#leaveQueue();
    return false;
  }

  #leaveQueue(): void {
    if (this.#queued) this.memory.sent.countQueued(this.ask, -1);
    this.#queued = false;
  }

  get #allBusy(): boolean {
    return Array.from({ length: this.gateways }, (_, gateway) => this.throttle(gateway)).every((t) =>
      t.isFull(this.now),
    );
  }

  /** The spend is known to be accepted, or has lapsed. Its client must hear by a deadline, so nothing holds it back. */
  get #isUrgent(): boolean {
    return this.deadline !== 0 || this.confirming || this.minRound !== 0;
  }

  get #isPaced(): boolean {
    return this.carrier === "stream" && !this.#isUrgent;
  }

  /** The latest refusal is for the token's rate. One for its quota asks for a longer wait. */
  protected get isOverRate(): boolean {
    return this.refusal === "rate limited" && this.retryAfterMs <= waits.MAX_RETRY_MS;
  }

  /** Whether the stream's pace puts the next try off. */
  #awaitsTurn(): boolean {
    const [at, turn] = this.memory.pace.wait(this.now, this.turn);
    this.turn = turn;
    if (turn && this.ask.patient) this.giveUpAt = Math.max(this.giveUpAt, this.memory.answeredAt + this.ask.timeoutMs);
    if (at === this.now) return false;
    this.refusal ??= "rate limited"; // in the gateway's name
    this.nextAt = at;
    if (this.#isTooLate(at)) this.#giveUpSending();
    return true;
  }

  protected openAt(gateway: number, extra: boolean): void {
    const [number, carrier] = [this.#freeNumber(), this.carrier];
    const times = { openedAt: this.now, sentAt: 0, repeatAt: Infinity, limitAt: this.limitAt, roundTripMs: 0 };
    const counts = { unanswered: 0, cookies: 0, parts: 0 };
    this.tries[number] = { number, carrier, gateway, extra, stage: "opening", ...times, ...counts };
    this.throttle(gateway).open++;
    this.actions.push({ kind: "open", try: number, carrier, gateway });
    this.paused = false;
    this.askedTwice ||= extra;
    if (extra) return;
    const nextAt =
      carrier === "datagram"
        ? this.afterHello(this.opens + Math.max(this.silences - 1, 0))
        : this.backOff(waits.HANDSHAKE_MS, this.opens);
    this.nextAt = Math.min(nextAt, this.#blockedAt);
    this.opens++;
  }

  /** The lowest number that is not in use. If all are, it closes the oldest try that is not relied on. */
  #freeNumber(): number {
    const closed = this.tries.find((t) => t.stage === "closed");
    const [oldest] = this.tries.filter((t) => t.stage !== "active").sort((a, b) => a.openedAt - b.openedAt);
    if (closed || !oldest || this.tries.length < MAX_OPEN_TRIES) return closed?.number ?? this.tries.length;
    this.maybeLogged ||= oldest.stage === "silent";
    this.close(oldest);
    return oldest.number;
  }

  /**
   * Opens HTTPS because datagrams do not get through. Their tries are still listened to, and the latest
   * Hello is repeated: if the link is only full, a reply spares it the handshake's many packets.
   */
  protected fallBack(): void {
    this.fellBack = true;
    const latest = this.tries.filter((t) => t.stage === "opening" && t.carrier === "datagram").pop();
    if (latest) this.repeatHello(latest);
    this.#useHttps(this.seenAt);
  }

  /** Races a handshake, until either carrier gets through. */
  protected repeatHello(t: Try): void {
    t.repeatAt = Infinity;
    if (!this.fellBack || t.unanswered >= MAX_RACING_HELLOS) return;
    this.transmit(t, "repeat");
    t.repeatAt = this.afterHello(HELLOS_BEFORE_HTTPS + t.unanswered++);
  }

  #useHttps(gateway: number): void {
    [this.carrier, this.cursor, this.left, this.opens, this.busy] = ["https", gateway, this.gateways, 0, false];
    this.openNext();
  }

  /** Goes on from a try that ended with neither an answer nor a refusal. */
  protected afterFailure(): void {
    if (this.has("active")) return;
    if (this.left > 0 || this.busy) this.openNext();
    else if (this.#isOpening && this.nextAt !== Infinity)
      return; // it gets the rest of its time
    else if (this.mayFallBack && !this.served && !this.refusal)
      this.fallBack(); // closed ports, or false keys
    else this.#pause();
  }

  /** Decides whether the latest refusal, which came from this gateway, ends the request. */
  protected afterRefusal(gateway: number): void {
    this.closeOpening(this.carrier);
    this.nextAt = Infinity;
    const overloaded = this.refusal === "overloaded" || this.refusal === "rate limited";
    // It may be this gateway's alone, as no shard has been heard from.
    const own = this.refusal === "no quorum" && !this.hadWord;
    const inDoubt = this.maybeLogged && this.ask.spend;
    if (this.busy && this.roomAt !== undefined && this.mayFallBack) {
      this.#useHttps(this.roomAt);
    } else if (own && this.mayFallBack && this.deafAt !== undefined && this.deafAt !== gateway) {
      // That one may take only HTTPS, as behind a proxy.
      [this.fellBack, this.carrier, this.cursor, this.deafAt] = [true, "https", this.deafAt, undefined];
      [this.left, this.opens, this.busy] = [1, 0, true];
      this.openNext();
    } else if (this.refusal === "no quorum") {
      // Only the gateway that took a spend tells of its expiry. While the shard is down, any other just refuses it.
      if (this.deadline && !this.confirming) this.actions.push({ kind: "check rounds", gateway });
      this.#pause();
    } else if (inDoubt && this.refusal === "unauthorized" && !this.deadline && !this.has("silent")) {
      this.stop(); // only the caller can mend a token, so it is told at once, though the spend is unknown
    } else if (this.isOverRate && this.#isPaced) {
      [this.cursor, this.left] = [gateway, this.gateways];
      this.openNext();
    } else if (inDoubt || (overloaded && this.memory.policy.retryOverloaded)) {
      this.#pause();
    } else if (this.has("silent")) {
      this.#askSilentAgain();
    } else {
      this.stop();
    }
  }

  /** A gateway that was only slow then refuses too, and the spend need not be unknown. */
  #askSilentAgain(): void {
    for (const t of this.tries) {
      if (t.stage !== "silent" || t.carrier !== "datagram") continue;
      t.lastCall = true;
      this.relyOn(t);
      this.transmit(t, "repeat");
    }
  }

  /** Waits before the next try. It makes none that the timeout would cut off, which would turn a refusal into unknown. */
  #pause(): void {
    const { budget, place, answeredAt } = this.memory;
    const noQuorum = this.refusal === "no quorum";
    budget.noteFailure(this.ask.id);
    this.pauses++;
    [this.nextAt, this.paused] = [this.now + this.#pauseMs(), true];
    [this.opens, this.left, this.busy, this.passedOver] = [0, this.gateways, false, 0];
    if (this.fellBack) {
      // HTTPS has failed too, so datagrams were not the trouble.
      [this.fellBack, this.carrier, this.quietFrom] = [false, "datagram", this.nextAt];
      this.closeOpening("https");
    }
    const gatewayIsUp = this.refusal || this.retryAfterMs > 0;
    // Another shard's proofs do not show that the gateway can reach this one.
    const since = noQuorum ? this.began : Math.max(this.began, answeredAt);
    if (this.carrier === "stream" && gatewayIsUp && this.now - since < waits.STAY_MS) {
      this.cursor = this.seenAt = place.current;
    }
    if (this.#isTooLate(this.nextAt)) this.#giveUpSending();
  }

  #pauseMs(): number {
    const mostMs = this.refusal === "no quorum" && this.hadWord ? waits.MAX_PAUSE_AFTER_WORD_MS : waits.MAX_RETRY_MS;
    const askedMs = this.confirming ? 0 : this.retryAfterMs; // it has too little time to wait as long as it is asked
    return waits.pauseMs(this.memory.policy, this.pauses - 1, askedMs, mostMs);
  }

  /**
   * Ends a pause, or sits out another if the budget allows no retry. The last try always
   * goes, as only a fresh refusal can tell the caller that nothing was logged.
   */
  protected resume(): void {
    const next = this.now + this.#pauseMs();
    const shardIsBack = this.refusal === "no quorum" && this.memory.budget.isServing(this.ask.id);
    if (this.#isUrgent || this.#isTooLate(next) || shardIsBack || this.memory.budget.allowsRetry(this.now)) {
      this.paused = false;
      this.openNext();
    } else {
      this.quietFrom += next - this.now; // no datagram goes unanswered meanwhile
      this.nextAt = next;
    }
  }

  /** Whether the timeout would cut off a try that began then. */
  #isTooLate(at: number): boolean {
    return at >= this.#lastChanceAt;
  }

  get #lastChanceAt(): number {
    return this.giveUpAt - Math.min(1000, this.ask.timeoutMs / 8);
  }

  /**
   * This is early for a spend that has never left. Sent any later, it would be
   * unknown. And the wallet's record must still be asked before it is called refused.
   */
  protected get endsAt(): number {
    const hasLeft = this.refusal || this.maybeLogged || this.has("active") || this.has("silent");
    return this.ask.spend && !hasLeft ? this.#lastChanceAt : this.giveUpAt;
  }

  /** Ends the request, unless a silent gateway may yet answer. */
  #giveUpSending(): void {
    this.nextAt = Infinity;
    if (!this.has("silent")) this.stop();
  }

  /** Ends the request with the outcome that stands. */
  protected stop(): void {
    if (this.has("active") || this.has("silent")) this.doubt(0);
    if (this.confirming) this.moveTo(this.seenAt + 1); // as for any unproven expiry
    // Any try that left has set a refusal or maybeLogged, so a spend with neither was never sent.
    if (this.ask.spend ? !this.maybeLogged : this.refusal) this.finish("refused", { refused: true });
    else this.finish("unknown", { maybeLogged: this.maybeLogged });
  }

  protected finish(own: Ending["outcome"], legacy: Legacy): void {
    this.closeAll();
    this.#leaveQueue();
    const maybeLogged = legacy.maybeLogged || (legacy.expired && this.#stray);
    const deadline = legacy.expired ? Math.max(this.deadline, this.minRound) : this.deadline; // as its proof is
    const others = this.memory.sent.end(this.ask, { ...legacy, maybeLogged, stray: this.#stray }, deadline);
    const outcome = others && legacy.refused ? "sent before" : own;
    const refusal = own === "answer" || own === "accepted" ? undefined : this.refusal;
    this.finished = true;
    const clean = (own !== "answer" || legacy.expired === true) && !maybeLogged;
    const stray = this.#stray || others;
    const ending = { outcome, refusal, retryAfterMs: this.retryAfterMs, clean, stray };
    const outlasted = legacy.expired && this.memory.sent.outlasts(this.ask);
    this.actions.push({ kind: "finish", ...ending, ...(outlasted && { outlasted }) });
  }

  protected moveTo(place: number): void {
    const gateway = place % this.gateways;
    if (gateway !== this.seenAt && this.memory.place.move(this.seenAt, gateway)) this.seenAt = gateway;
  }

  protected throttle(gateway: number): Throttle {
    return this.memory.throttle(gateway, !this.ask.spend);
  }

  protected close(t: Try): void {
    this.#stray ||= (t.stage === "active" || t.stage === "silent") && !t.accounted && this.sendsSpend;
    t.stage = "closed";
    this.throttle(t.gateway).open--;
    this.actions.push({ kind: "close", try: t.number });
  }

  protected closeAll(): void {
    for (const t of this.open) this.close(t);
  }

  protected closeOpening(carrier: CarrierName, gateway?: number): void {
    for (const t of this.tries) {
      if (t.stage === "opening" && t.carrier === carrier && t.gateway === (gateway ?? t.gateway)) this.close(t);
    }
  }

  protected has(stage: Try["stage"]): boolean {
    return this.tries.some((t) => t.stage === stage);
  }

  /** When a wait that begins now ends. */
  protected backOff(firstMs: number, doublings: number): number {
    return this.now + waits.backOff(this.memory.policy, firstMs, doublings);
  }

  /**
   * Until when a Hello is left alone. A pause does not shorten that for a phone that has heard nothing:
   * silence most often means a full link, which it should leave to those who have been let in.
   */
  protected afterHello(doublings: number): number {
    return this.backOff(waits.HELLO_MS, doublings + (!this.heard && this.pauses > 0 ? HELLOS_BEFORE_HTTPS : 0));
  }

  protected get open(): Try[] {
    return this.tries.filter((t) => t.stage !== "closed");
  }

  /** Whether a try is being opened by the carrier that is now in use. */
  get #isOpening(): boolean {
    return this.tries.some((t) => t.stage === "opening" && t.carrier === this.carrier);
  }

  protected get sendsSpend(): boolean {
    return this.ask.spend !== undefined && !this.confirming;
  }

  protected get gateways(): number {
    return this.memory.place.count;
  }

  /** The limit of a try that is relied on from now. */
  protected get limitAt(): number {
    return this.now + waits.tryLimitMs(this.memory.policy.roundMs, this.sendsSpend);
  }

  protected get mayFallBack(): boolean {
    return this.carrier === "datagram" && this.ask.mayUseHttps;
  }

  /** When datagrams count as blocked, unless one is heard first. */
  get #blockedAt(): number {
    return this.mayFallBack && !this.heard ? this.quietFrom + waits.BLOCKED_AFTER_MS : Infinity;
  }
}
