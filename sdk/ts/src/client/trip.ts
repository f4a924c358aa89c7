import type { Carrier, Channel, News, Reply } from "../carriers/carrier.js";
import type { Gateway } from "../carriers/gateway.js";
import type { Action, Ask, CarrierName, Ending, Event, Sign, Verdict } from "../machine/events.js";
import type { Memory } from "../machine/memory.js";
import { Machine } from "../machine/request.js";
import { Stop } from "../stop.js";
import { MAX_TIMER_MS, STALL_MS, timedOut } from "../time.js";
import type { Evidence } from "./currency.js";
import type { Expiries } from "./expiry.js";
import { type Request, restsOnRound } from "./request.js";
import { ForkError } from "./result.js";
import type { Rotation } from "./rotation.js";
import type { Trust } from "./trust.js";

/** A request starts by datagram if there is such a carrier, and may then change to HTTPS if there is that too. */
export type Carriers = Partial<Record<CarrierName, Carrier<Gateway>>>;

/** What the trips of one courier share. */
export interface Depot {
  readonly trust: Trust;
  readonly rotation: Rotation;
  readonly carriers: Carriers;
  readonly memory: Memory;
  readonly expiries: Expiries;
}

/** One request on its way. It does what the machine says, and tells it what the carriers, the clock and the checks say. */
export class Trip {
  readonly #depot: Depot;
  readonly #request: Request<unknown>;
  readonly #signal: AbortSignal | undefined;
  readonly #openOnly: boolean;
  readonly #done: (ending: Ending, giveUpAt: number) => void;
  readonly #machine: Machine;
  readonly #tries: { channel?: Channel; stop: Stop }[] = [];
  /** The latest turn at each gateway: see Errand. */
  readonly #turns = new Map<Gateway, number>();
  #timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    depot: Depot,
    request: Request<unknown>,
    ask: Ask,
    signal: AbortSignal | undefined,
    openOnly: boolean,
    done: (ending: Ending, giveUpAt: number) => void,
  ) {
    this.#depot = depot;
    this.#request = request;
    this.#signal = signal;
    this.#openOnly = openOnly;
    this.#done = done;
    this.#machine = new Machine(depot.memory, performance.now(), ask);
    request.promised(this.#machine.minRound);
    signal?.addEventListener("abort", this.#cancel);
    if (signal?.aborted) this.#cancel();
    else this.#act();
  }

  readonly #cancel = () => {
    // A tick later than any timeout ends the request as its own timeout would.
    if (timedOut(this.#signal)) this.#step({ kind: "tick" }, Infinity);
    else this.#step({ kind: "cancel" });
  };

  #step(event: Event, now = performance.now()): void {
    this.#machine.step(now, event);
    this.#act();
  }

  #act(): void {
    const machine = this.#machine;
    for (let action = machine.actions.shift(); action; action = machine.actions.shift()) this.#do(action);
    clearTimeout(this.#timer);
    if (machine.finished) return;
    const waitMs = Math.min(Math.ceil(machine.wakeAt - performance.now()), MAX_TIMER_MS);
    const dueAt = performance.now() + Math.max(waitMs, 0);
    const tick = () => this.#step({ kind: "tick" });
    this.#timer = setTimeout(
      () => {
        // A program that was itself held up must not blame the gateway, whose reply may be waiting to be read.
        if (performance.now() - dueAt > STALL_MS) this.#timer = setTimeout(tick, 1);
        else tick();
      },
      Math.max(waitMs, 0),
    );
  }

  #do(action: Action): void {
    if (action.kind === "finish") {
      this.#signal?.removeEventListener("abort", this.#cancel);
      this.#done(action, this.#machine.giveUpAt);
    } else if (action.kind === "close") {
      this.#tries[action.try]?.stop.abort("ended"); // a string, as an Error would cost a stack trace for each try
    } else if (this.#machine.finished) {
      // Nothing more is begun.
    } else if (action.kind === "open") {
      this.#open(action.try, action.carrier, this.#depot.rotation.at(action.gateway));
    } else if (action.kind === "check rounds") {
      this.#checkRounds(this.#depot.rotation.at(action.gateway)).catch(() => {}); // the refusal stands
    } else if (action.kind === "send" && this.#openOnly) {
      this.#cancel();
    } else {
      const channel = this.#tries[action.try]?.channel;
      if (channel?.maySendTwice) this.#request.sentOnce = false;
      channel?.[action.kind]?.();
    }
  }

  #open(number: number, name: CarrierName, gateway: Gateway): void {
    const stop = new Stop();
    const { signal } = stop;
    const last = this.#turns.get(gateway);
    const turn = last === undefined ? this.#turns.size : last + 1;
    this.#turns.set(gateway, turn);
    const report = (news: News) => void this.#take(news, number, name, gateway, signal);
    const carrier = this.#depot.carriers[name] as Carrier<Gateway>; // the machine uses only those of its Ask
    const mayUseKeptKey = turn === 0 && !this.#openOnly; // the gateway may have restarted since
    const awaitsKey = this.#tries.some((other) => !other.stop.signal.aborted && other.channel?.awaitsKey);
    const { heldRound } = this.#depot.trust;
    const { question, called } = this.#request;
    const ticket = called && this.#depot.rotation.at(called.gateway) === gateway ? called.ticket : undefined;
    const errand = { question, heldRound, turn, mayUseKeptKey, awaitsKey, ticket, signal, report };
    try {
      this.#tries[number] = { stop, channel: carrier(gateway, errand) };
    } catch (error) {
      // A browser throws at once for a WebSocket that the page may not open.
      this.#tries[number] = { stop };
      report({ kind: "lost", unsent: true, error });
    }
  }

  /** Nothing is awaited between the verdict and its step, so the request's result is that of the answer that ends it. */
  async #take(news: News, number: number, carrier: CarrierName, gateway: Gateway, signal: AbortSignal): Promise<void> {
    const { trust } = this.#depot;
    const request = this.#request;
    let event: Sign | Verdict;
    try {
      // The wait also keeps a carrier's report from arriving in the middle of an action.
      const evidence = await (news.kind === "reply" ? this.#evidence(news.reply, gateway, signal) : undefined);
      if (signal.aborted) return;
      if (news.kind === "lost") request.fail(trust.blame(gateway, news.error), news.unsent);
      if (news.kind === "notice") request.accept(news.acceptance, true);
      if (news.kind === "reply") request.noteLine(this.#depot.rotation.gateways.indexOf(gateway), news.lineMs);
      event = news.kind === "reply" ? request.judge(news.reply, evidence, news.httpsRoom === true) : news;
    } catch (error) {
      if (signal.aborted) return;
      request.fail(trust.blame(gateway, error), false);
      // Other gateways get a moment after a fork, as they may be on the held chain.
      if (error instanceof ForkError) event = { kind: "overdue" };
      // After "inconclusive", a stream would stay with this gateway.
      else event = carrier === "stream" ? { kind: "lost", unsent: false } : { kind: "inconclusive", retryAfterMs: 0 };
    }
    const acceptance =
      news.kind === "reply" ? news.reply.acceptance : news.kind === "notice" ? news.acceptance : undefined;
    this.#step({ ...event, try: number, deadline: acceptance?.deadline ? request.deadline : 0 });
  }

  async #evidence(reply: Reply, gateway: Gateway, signal: AbortSignal): Promise<Evidence | undefined> {
    if (reply.checkpoint.length === 0 || signal.aborted) return undefined;
    const { trust } = this.#depot;
    if (!restsOnRound(reply)) return { round: await trust.round(gateway, reply.checkpoint, signal) };
    const evidence = await trust.evidence(gateway, reply, this.#request.floor, signal);
    this.#request.floor = trust.lowered(this.#request.floor);
    return evidence;
  }

  async #checkRounds(gateway: Gateway): Promise<void> {
    const newest = await this.#depot.expiries.newest(gateway);
    if (this.#machine.finished) return;
    this.#depot.trust.verifier.requireCurrent(newest.round);
    this.#request.expiredIn(newest);
    this.#step({ kind: "missed" });
  }
}
