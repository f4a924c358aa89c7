import { EXTRA_TRY_COST, type Lateness, MAX_LATE_ROUNDS } from "./budget.js";
import type { Answered, Event, Refused, TryEvent } from "./events.js";
import { Course } from "./next.js";
import type { Try } from "./try.js";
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
const ENDINGS: readonly Event["kind"][] = ["stale", "lost", "inconclusive", "overdue", "refused", "answered"];

/** One spend or lookup, across all its tries. After each step, take its `actions`, and wait for an event or `wakeAt`. */
export class Machine extends Course {
  /** A Hello has drawn a key before an earlier one did. */
  #lossy = false;
  #busyCount = 0;
  /** When the answer would be overdue if none had been late. */
  #dueAt = 0;
  /** The try that the spend lapsed by. */
  #told: Try | undefined;

  step(now: number, event: Event): void {
    if (this.finished) return;
    this.now = now;
    if ("try" in event) this.#account(event);
    if (this.#told && !this.confirming && event.kind !== "cancel") this.#awaitOthers(this.#told, event);
    else if ("try" in event) this.#stepTry(event);
    else if (event.kind === "missed") this.#missed();
    else if (event.kind === "cancel") this.stop();
    else if (now >= this.endsAt) this.#timeOut();
    else this.#tick();
  }

  #account(event: TryEvent): void {
    const t = this.tries[event.try];
    const answered = event.kind === "refused" || event.kind === "answered";
    if (t && (event.deadline || answered || (event.kind === "lost" && event.unsent))) t.accounted = true;
  }

  #missed(): void {
    this.moveTo(this.seenAt + 1); // as for any unproven expiry
    this.finish("answer", { maybeLogged: true });
  }

  #timeOut(): void {
    // Otherwise a gateway that never answers would hold every request with a short timeout.
    if (this.has("active") && !this.confirming) this.moveTo(this.seenAt + 1);
    this.stop();
  }

  #tick(): void {
    for (const t of this.tries) {
      if (t.stage === "closed" || this.now < Math.min(t.limitAt, t.repeatAt)) continue;
      if (this.now < t.limitAt) {
        if (t.stage === "opening") this.repeatHello(t);
        else if (t.unanswered < MAX_UNANSWERED) this.transmit(t, "repeat");
        else if (t.lastCall) this.#lose(t);
        else this.#fallSilent(t);
      } else if (t.stage === "active" && this.gateways > 1) {
        [t.limitAt, t.outstayed] = [this.limitAt, true];
        this.#fallSilent(t);
      } else if (this.#mayHold(t)) {
        this.#keep(t);
      } else {
        this.#lose(t);
      }
    }
    if (this.finished || this.now < this.nextAt) return;
    if (this.paused) this.resume();
    else this.openNext();
  }

  #stepTry(event: TryEvent): void {
    const t = this.tries[event.try];
    if (!t || t.stage === "closed") return;
    const accepted = Boolean(this.sendsSpend && !this.deadline && event.deadline);
    if (accepted) [this.deadline, this.maybeLogged, t.accepting] = [event.deadline ?? 0, true, true];
    if (accepted || (event.kind === "answered" && !t.accepting)) this.#noteServed(t);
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
        if (t.stage === "silent" && t.carrier !== "datagram" && !t.outstayed) this.relyOn(t);
        break;
      case "cookie":
        if (t.cookies++ >= MAX_COOKIES) break;
        [t.unanswered, t.quiet] = [0, false];
        this.transmit(t, "repeat");
        break;
      case "notice":
        this.#notice(t, event.expectMs, accepted);
        break;
      case "part":
        if (t.outstayed) break;
        this.relyOn(t);
        t.repeatAt = this.backOff(waits.PART_MS, t.parts++);
        break;
      case "silent":
        if (t.stage === "active") this.#fallSilent(t);
        break;
      case "stale":
        if (t.openedAt === this.began) this.left = this.gateways; // an old kept key is no failure of the gateway
        this.#lose(t);
        break;
      case "lost":
        this.#lose(t, event.unsent);
        break;
      case "inconclusive":
        // Another gateway would cost a stream a connection, and a change of leader is the usual cause.
        if (this.carrier === "stream") this.left = 0;
        this.close(t);
        this.doubt(event.retryAfterMs);
        this.afterFailure();
        break;
      case "overdue":
        this.#overdue(t);
        break;
      case "refused":
        this.#refused(t, event);
        break;
      case "answered":
        if (event.finding === "lapsed") this.#lapse(t);
        else this.#answered(t, event);
    }
  }

  /** Notes that datagrams get through, however late, and drops HTTPS unless the request has left by it. */
  #hearDatagram(t: Try, { kind }: TryEvent): void {
    const sealed = t.stage !== "opening" && kind !== "heard" && kind !== "cookie" && kind !== "stale";
    if (sealed) [this.served, this.silences] = [true, 0];
    else if (this.heard) return;
    this.heard = true;
    this.memory.blockedUntil = 0;
    if (!this.fellBack) return;
    this.fellBack = false;
    this.carrier = "datagram";
    this.nextAt = this.afterHello(this.opens);
    this.closeOpening("https");
  }

  /** Takes a try's first sign that its request was let in. */
  #noteServed(t: Try): void {
    if (this.pauses > 0) this.memory.budget.noteRetryServed();
    if (this.ask.spend && !this.confirming) this.memory.budget.noteSpendServed(this.ask.id);
    if (t.carrier === "stream") this.memory.pace.noteServed(this.now);
  }

  /** Whether the answer comes with a round. A lookup's does if its gateway holds a spend of the state. */
  get #awaitsRound(): boolean {
    return !this.confirming && (this.ask.spend !== undefined || this.unsettled);
  }

  get #lateness(): Lateness {
    return this.#awaitsRound ? this.memory.lateRounds : this.memory.lateLookups;
  }

  #ready(t: Try, roundTripMs: number, expectMs = 0): void {
    const overtaken = (other: Try) => other.stage === "opening" && other.openedAt < t.openedAt;
    const earlier = t.carrier === "datagram" && this.tries.find(overtaken);
    if (earlier) [this.#lossy, this.deafAt] = [true, earlier.gateway];
    const maxSilences = this.#lossy ? MAX_SILENCES_IF_LOSSY : MAX_SILENCES;
    if (t.carrier !== this.carrier || (!t.extra && this.has("active"))) {
      this.close(t);
    } else if (this.mayFallBack && this.silences >= maxSilences) {
      this.closeOpening("datagram");
      this.fallBack();
    } else {
      t.roundTripMs = roundTripMs;
      this.#send(t);
      if (!expectMs || t.carrier !== "datagram") return;
      // It asks again in time to hear of a refusal or the acceptance before it gives up.
      this.#expect(t, Math.min(expectMs, this.giveUpAt - this.now - 2 * waits.replyMs(roundTripMs)), true);
      t.quiet = true;
    }
  }

  #send(t: Try): void {
    if (this.fellBack) this.memory.blockedUntil = this.now + waits.BLOCKED_FOR_MS;
    this.fellBack = false;
    [t.sentAt, t.limitAt] = [this.now, this.limitAt];
    this.relyOn(t);
    this.transmit(t, "send");
    [this.opens, this.cursor, this.turn] = [0, t.gateway + 1, 0];
    if (t.extra) return;
    if (this.gateways > 1) {
      const roundMs = this.#awaitsRound ? this.memory.policy.roundMs : 0;
      [this.#dueAt, this.askedTwice] = [this.now + waits.LATE_BY_MS + t.roundTripMs + roundMs, false];
      // The lookup of a lapsed spend has no time to be patient.
      this.nextAt = this.#dueAt + (this.confirming ? 0 : this.#lateness.at(this.now));
    }
    // A shard's refusal says nothing against the gateway that passed it on.
    if (!this.refusal || this.busy) this.moveTo(t.gateway);
  }

  #notice(t: Try, expectMs: number, accepted: boolean): void {
    if (this.ask.untilAccepted && this.deadline && !this.confirming) {
      this.moveTo(t.gateway);
      this.memory.budget.earn(1);
      this.finish("accepted", { maybeLogged: true });
      return;
    }
    if (t.outstayed) return;
    this.relyOn(t);
    if (t.carrier !== "datagram" || t.parts > 0) return; // or the answer has overtaken it
    // Later notices answer repeats, so they come once the gateway has missed the time that it gave.
    this.#expect(t, expectMs, (accepted && !t.quiet) || !t.noticed);
    t.quiet = false;
  }

  /** Takes a gateway's word on when its answer is due. Only its first word puts off asking another. */
  #expect(t: Try, expectMs: number, first: boolean): void {
    const replyMs = waits.replyMs(t.roundTripMs);
    t.repeatAt = this.now + Math.min(Math.max(expectMs, replyMs), waits.MAX_EXPECT_MS);
    if (first) this.nextAt = Math.max(this.nextAt, t.repeatAt + replyMs);
    [t.noticed, t.unanswered] = [true, 0];
  }

  #fallSilent(t: Try): void {
    [t.stage, t.repeatAt] = ["silent", Infinity];
    if (t.carrier === "datagram") [this.silences, this.quietFrom] = [this.silences + 1, this.now];
    if (this.has("active")) return;
    [this.busy, this.cursor] = [false, t.gateway + 1];
    this.openNext();
  }

  /** Ends a try that got no answer. If it never left, an earlier refusal still stands. */
  #lose(t: Try, unsent = false): void {
    if (t.carrier === "datagram" && t.stage === "opening") this.deafAt = t.gateway;
    if (!unsent && t.stage !== "opening") this.doubt(0);
    this.close(t);
    this.afterFailure();
  }

  /**
   * Whether a try's gateway has accepted the spend, or may have. A call over HTTPS hears
   * of that only with its outcome, so the first that is still open stands for it.
   */
  #mayHold(t: Try): boolean {
    if (t.accepting) return true;
    const awaitsOutcome = this.sendsSpend && !this.ask.untilAccepted;
    return t.carrier === "https" && t.stage !== "opening" && awaitsOutcome && !this.open.some(({ kept }) => kept);
  }

  /**
   * Goes on as if a try were lost, but still takes its answer. Its gateway tells of an expiry
   * only once, and at a round, which no limit in seconds can foresee.
   */
  #keep(t: Try): void {
    [t.stage, t.outstayed, t.kept, t.repeatAt, t.limitAt] = ["silent", true, true, Infinity, Infinity];
    this.doubt(0);
    this.afterFailure();
  }

  /**
   * Leaves the other gateways a moment, since this one alone may be cut off from the shard.
   * An only address may be a proxy's, with others behind it, so it is asked once more.
   */
  #overdue(t: Try): void {
    const end = this.now + waits.OVERDUE_MS;
    [this.cursor, this.left] = [t.gateway + 1, this.gateways - 1];
    if (end < this.giveUpAt) [this.giveUpAt, this.left] = [end, Math.max(this.left, 1)];
    this.close(t);
    this.doubt(0);
    this.afterFailure();
  }

  #refused(t: Try, { refusal, retryAfterMs, busy, notLogged, httpsRoom }: Refused): void {
    const callTookMs = t.carrier === "https" && t.stage !== "opening" ? this.now - t.sentAt : 0;
    this.close(t);
    [this.refusal, this.retryAfterMs, this.busy] = [refusal, retryAfterMs, busy];
    if (busy) {
      if (httpsRoom && this.mayFallBack) this.roomAt = t.gateway;
      else this.throttle(t.gateway).noteBusy(this.now, callTookMs, retryAfterMs);
      [this.#busyCount, this.cursor, this.left] = [this.#busyCount + 1, t.gateway + 1, this.gateways - 1];
    } else if (t.carrier === "stream" && this.isOverRate) {
      this.memory.pace.noteRefused(this.now);
    }
    this.hadWord ||= notLogged;
    // This gateway alone may lack the token, or be cut off from a shard that another hears.
    const own = refusal === "unauthorized" || (refusal === "no quorum" && this.hadWord && !notLogged);
    if (refusal === "invalid") {
      this.finish("refused", {}); // the caller has checked that it is forged, so no shard logs it
    } else if (this.has("active")) {
      // A refusal speaks only for its own try, so the other decides.
    } else if (busy && this.#busyCount < MAX_BUSY) {
      this.leaveBusy(t);
    } else if (own && this.passedOver + 1 < this.gateways) {
      [this.busy, this.cursor, this.left] = [true, t.gateway + 1, this.gateways - ++this.passedOver];
      this.leaveBusy(t);
    } else {
      this.afterRefusal(t.gateway);
    }
  }

  #answered(t: Try, answer: Answered): void {
    // It may have had to connect first. A pending state shows nothing, as the first gateway may be waiting for its proof.
    const prompt = answer.finding !== "pending" && this.now - t.openedAt < waits.LATE_BY_MS + 3 * t.roundTripMs;
    if (answer.finding === "unproven") {
      this.moveTo(t.gateway + 1); // if this gateway lied, the next can show it
    } else if (!t.extra || prompt) {
      // A prompt extra try shows room to spare. After a slow one, the shard or the committee may be what is slow.
      if (t.extra) this.memory.budget.earn(EXTRA_TRY_COST);
      this.moveTo(t.gateway);
    }
    if (this.askedTwice) {
      const mostMs = MAX_LATE_ROUNDS * Math.max(this.memory.policy.roundMs, 1000);
      this.#lateness.note(this.now, Math.min(this.now - this.#dueAt + waits.LATE_BY_MS, mostMs));
    }
    this.memory.budget.earn(1);
    this.memory.answeredAt = this.now;
    const { finding } = answer;
    if (finding === "bound") this.finish("answer", { boundTo: answer.payload });
    else
      this.finish("answer", { maybeLogged: finding === "unproven", expired: finding === "absent" && !!this.ask.spend });
  }

  /**
   * An absence proof shows only that the state was once unspent: a liar can replay one from before the spend was
   * certified. So the request starts again as a lookup, with a new nonce. It asks the gateway that told of the expiry,
   * as only that may hold a proof for a shard that is down.
   */
  #confirmIfAlone({ carrier, gateway }: Try): void {
    if (this.has("active") || this.has("silent")) return;
    this.confirming = true;
    this.giveUpAt = Math.min(this.giveUpAt, this.now + waits.CONFIRM_MS + this.memory.policy.roundMs);
    [this.carrier, this.cursor, this.left, this.fellBack] = [carrier, gateway + 1, this.gateways - 1, false];
    this.opens = this.silences = this.pauses = this.#busyCount = this.passedOver = 0;
    this.openAt(gateway, false);
  }

  /** Gives the other tries a moment to end. A gateway that still holds one could have the spend logged after its expiry. */
  #lapse(told: Try): void {
    [this.#told, this.nextAt] = [told, this.now + waits.LATE_BY_MS + this.memory.policy.roundMs];
    this.doubt(0);
    for (const t of this.tries) {
      t.repeatAt = t.limitAt = Infinity;
      // The gateway that accepted the spend never sends it again, but may have repeated datagrams still to read.
      const harmless = t.accepting && t.stage !== "closed" && t.carrier !== "datagram";
      if (t === told || t.stage === "opening" || harmless) this.close(t);
    }
    this.#confirmIfAlone(told);
  }

  #awaitOthers(told: Try, event: Event): void {
    if (event.kind === "tick" && this.now >= this.wakeAt) this.stop();
    const t = "try" in event && ENDINGS.includes(event.kind) && this.tries[event.try];
    if (!t || t.stage === "closed") return;
    if (event.kind === "answered" && (event.finding === "bound" || event.finding === "absent")) {
      this.#answered(t, event);
    } else {
      this.close(t);
      this.#confirmIfAlone(told);
    }
  }
}
