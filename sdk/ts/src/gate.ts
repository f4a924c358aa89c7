import type { Client } from "./client/client.js";
import type { CallOptions } from "./client/options.js";
import type { Certified, Conflict, Expired, Refused, Unknown } from "./client/result.js";
import {
  askPhone,
  NAME_BYTES,
  nameIn,
  newPayload,
  nextReceipt,
  type Phone,
  TAG,
  Ticket,
  type TicketKey,
  VALID_NAME,
} from "./ticket.js";
import { later, pause, timedOut, Watchdog } from "./time.js";
import { type Hash, parseHash, toHex } from "./verify/bytes.js";
import { type Spend, stateId } from "./verify/spend.js";

/**
 * A durable set of names, which are a gate's records of its scans. In a database it is a table with one column: `add`
 * is an INSERT, `take` a DELETE that counts its rows, and `has` a SELECT.
 */
export interface Scans {
  /** Resolves once the name would survive a power cut. */
  add(name: string): Promise<void>;
  /** Durably removes a name, and says whether it was there. Of several calls at once, only one may say true. */
  take(name: string): Promise<boolean>;
  /** Says whether a name is there. */
  has(name: string): Promise<boolean>;
}

/**
 * Open only for "admit", unless the gate has done so itself. After "undecided", scan again. For "doubtful", call an attendant: a gate was about to admit
 * the ticket, and no record says whether it did. It died or froze just then, or its scans were restored. No later
 * scan admits it.
 */
export type Decision =
  | { readonly verdict: "undecided"; readonly result: Expired | Refused | Unknown }
  | {
      readonly verdict: "admit" | "used" | "doubtful";
      /**
       * The gate whose scan the ticket is bound to, if any. If that gate has other scans, and left the ticket undecided,
       * it will still admit it. A holder can put any name here.
       */
      readonly gate: string | undefined;
      readonly result: Certified | Conflict;
    };

/** A scan that finds another ahead of it looks this often, and this many times, for that one to end. */
const LOOK_EVERY_MS = 50;
const LOOKS = 100;
const RECORD_AGAIN_MS = 500;
const ALIVE_EVERY_MS = 2000;
const OVERTIME_MS = 15_000;

/**
 * Admits each ticket once.
 *
 * "certified" alone must not open a gate: the same spend is certified every time that it is sent. So each scan has a
 * new random payload, which it records before sending it. It spends the ticket to that payload, and then the ticket's
 * receipt, a second state of the same key. The gate opens only for the scan that sees a receipt certified to its own
 * payload. No disk can grant that, so no copy of one can grant it again.
 *
 * A scan that gives up records that it did, which stays true in every copy. Only then may another scan pass its
 * receipt, and try the next one. So after a timeout the holder just scans again.
 */
export class Gate {
  readonly #entrance: Entrance;

  /**
   * Gates that share their scans can finish each other's. Others can only say where a ticket was used, by its name.
   *
   * `open` lets the holder through, and returns at once. A scan calls it before it records the admission, so a crash or
   * an error leaves the ticket doubtful. Without it the caller opens, and a crash just before that leaves it used.
   */
  constructor(client: Client, name: string, scans: Scans, open?: () => unknown) {
    if (!VALID_NAME.test(name)) throw new TypeError("a gate's name must be 1 to 16 printable ASCII characters");
    if (!scans.has) throw new TypeError("a gate's store of scans needs has(name)");
    this.#entrance = { client, name, scans, open };
  }

  /**
   * As `admitPhone`, for a ticket that hands over its key, as a printed one must. The key has to be at the gate: a phone
   * that signed whatever this asks for would also sign its ticket away.
   */
  async admit(key: TicketKey, source: Hash, options: CallOptions = {}): Promise<Decision> {
    const ticket = new Ticket(this.#entrance.client.network.id, key, source);
    return this.admitPhone({ owner: key.publicKey, source, ask: (request) => ticket.answer(request) }, options);
  }

  /**
   * Spends the ticket that a phone shows. The caller has checked that this state is a ticket for this
   * entrance. It takes two rounds, and the phone also signs for the ticket's receipts. If it throws, treat the ticket as
   * undecided.
   *
   * If an earlier scan gave up on its receipt, this one gives its own 15 s, even past a timeout, the client's too. A
   * signal that aborts for another reason still ends it, as does closing the client.
   */
  async admitPhone(phone: Phone, options: CallOptions = {}): Promise<Decision> {
    const { client } = this.#entrance;
    // Closing has a signal of its own too, as it must end a scan that has outlasted its timeout.
    return client.untilClosed({}, ({ signal: closed }) =>
      client.untilClosed(options, (either) => new Scan(this.#entrance, phone, either, closed).decide()),
    );
  }
}

interface Entrance {
  readonly client: Client;
  readonly name: string;
  readonly scans: Scans;
  readonly open: (() => unknown) | undefined;
}

/** One call of `admit`. The Go SDK makes the same records and spends, so gates in the two may share their scans. */
class Scan {
  readonly #gate: Entrance;
  readonly #phone: Phone;
  readonly #source: Hash;
  readonly #options: CallOptions;
  readonly #closed: AbortSignal | undefined;
  readonly #id: Hash;
  readonly #payload: Hash;
  /** How many steps the phone has signed. */
  #signed = 0;
  /** When its first spend was sent. */
  #began = 0;
  /** Whether a receipt may be bound to this scan's payload. */
  #claimed = false;
  /** Whether one is known to be. */
  #held = false;

  constructor(gate: Entrance, phone: Phone, options: CallOptions, closed?: AbortSignal) {
    this.#closed = closed;
    this.#gate = gate;
    this.#phone = phone;
    this.#source = parseHash(phone.source, "the source");
    this.#options = options;
    this.#id = stateId(phone.owner, this.#source);
    this.#payload = newPayload(gate.name);
  }

  async decide(): Promise<Decision> {
    let decision: Decision | undefined;
    try {
      decision = await this.#run();
      return decision;
    } finally {
      if (!decision || decision.verdict === "undecided") await this.#giveUp();
      // Only tidying.
      else if (!this.#held) await this.#gate.scans.take(this.#begun(this.#payload)).catch(() => {});
    }
  }

  async #run(): Promise<Decision> {
    // Both at once, while the holder's phone is still at the reader.
    const spend = await this.#sign(this.#source);
    let receipt = await this.#sign(nextReceipt(this.#phone.owner, this.#source));
    await this.#gate.scans.add(this.#begun(this.#payload));
    this.#began = performance.now();
    const ticket = await this.#send(spend);
    if (ticket.outcome !== "certified" && ticket.outcome !== "conflict")
      return { verdict: "undecided", result: ticket };
    const gate = nameIn(ticket.payload);
    const decided = (verdict: "admit" | "used" | "doubtful") => ({ verdict, gate, result: ticket });
    // A gate of an earlier release spent no receipt, so its record may be a copy of one that it took.
    if (!ticket.payload.startsWith(toHex(TAG), 2 * NAME_BYTES)) {
      return decided((await this.#has(`${this.#id}-${ticket.payload}`)) ? "doubtful" : "used");
    }
    if (await this.#has(this.#doubted)) return decided("doubtful");
    // If these records know of no scan that was left undecided, the ticket is the named gate's.
    if (gate !== this.#gate.name && !(await this.#has(this.#begun(ticket.payload))) && !(await this.#has(this.#shut))) {
      return decided("used");
    }
    for (let late = false; ; late = true) {
      this.#claimed = true;
      const result = await this.#showingLife(late ? this.#sendLate(receipt) : this.#sendFirst(receipt));
      if (result.outcome === "certified") return decided(await this.#finish());
      if (result.outcome !== "conflict") return { verdict: "undecided", result };
      this.#claimed = false;
      const end = await this.#awaitOther(result);
      if (end === "used" || end === "doubtful") return decided(end);
      if (end === "timeout") {
        const about = { stateId: result.stateId, spend: receipt, acceptance: undefined, retryAfterMs: 0 };
        return { verdict: "undecided", result: { ...about, outcome: "unknown", reason: "another scan is under way" } };
      }
      receipt = await this.#sign(nextReceipt(this.#phone.owner, receipt.source));
    }
  }

  /**
   * Ends the scan that holds the receipt. It removes its record and then looks for a doubt, and a scan that doubts does
   * the reverse, so a caller is never told to open for a ticket that has been called doubtful.
   */
  async #finish(): Promise<"admit" | "doubtful"> {
    this.#held = true;
    await this.#gate.scans.add(this.#saw(this.#payload));
    if (this.#gate.open) return this.#open(this.#gate.open);
    await this.#end();
    return (await this.#has(this.#doubted)) ? "doubtful" : "admit";
  }

  async #end(): Promise<void> {
    await this.#gate.scans.take(this.#begun(this.#payload));
  }

  /** Ends the scan only once the gate has opened. From that call on it cannot give up, whatever fails. */
  async #open(open: () => unknown): Promise<"admit" | "doubtful"> {
    if (await this.#has(this.#doubted)) return "doubtful";
    try {
      await open();
    } catch {
      await this.#ensure(this.#doubted).catch(() => {}); // without it, a rescan takes longer to say the same
      return "doubtful";
    }
    await this.#end().catch(() => {}); // if the record stays, a rescan is doubtful
    return "admit";
  }

  /** Whether the records show that a scan saw its receipt, and then removed its record. */
  async #ended(payload: Hash): Promise<boolean> {
    return !(await this.#has(this.#begun(payload))) && this.#has(this.#saw(payload));
  }

  /** Waits for a receipt, and shows other scans meanwhile that this one is alive, so that they do not doubt it. */
  async #showingLife<T extends { outcome: string }>(sending: Promise<T>): Promise<T> {
    const [began, answered] = [performance.now(), new AbortController()];
    const stop = () => answered.abort();
    sending.then(stop, stop);
    let signs = 0;
    for (;;) {
      await pause(Math.max(LOOK_EVERY_MS, began + (signs + 1) * ALIVE_EVERY_MS - performance.now()), answered.signal);
      if (answered.signal.aborted) break;
      signs += await this.#ensure(this.#alive(this.#payload, signs + 1)).then(
        () => 1,
        () => 0,
      );
    }
    const result = await sending;
    const proved = result.outcome === "certified" || result.outcome === "conflict";
    // Only tidying.
    for (; proved && signs > 0; signs--) await this.#gate.scans.take(this.#alive(this.#payload, signs)).catch(() => {});
    return result;
  }

  #sendFirst(receipt: Spend) {
    const until = performance.now() + Math.min(this.#msLeft(), OVERTIME_MS);
    return outwaitLimit(() => this.#send(receipt), until, this.#options.signal);
  }

  /**
   * Sends a receipt after an earlier scan ran out of time at this step. So would every rescan, as each needs a receipt
   * of its own, so this one may go on past its timeout.
   */
  async #sendLate(receipt: Spend) {
    const { signal, timeoutMs } = this.#options;
    const [cancelled, least] = [new AbortController(), new Watchdog(OVERTIME_MS)];
    const follow = () => {
      if (this.#closed?.aborted) cancelled.abort(this.#closed.reason);
      if (signal?.aborted && (least.signal.aborted || !timedOut(signal))) cancelled.abort(signal.reason);
    };
    for (const source of [signal, least.signal, this.#closed]) source?.addEventListener("abort", follow);
    follow();
    const [options, until] = [{ ...this.#options, signal: cancelled.signal }, performance.now() + OVERTIME_MS];
    const send = (ms?: number) =>
      this.#gate.client.spend(receipt, ms === undefined ? options : { ...options, timeoutMs: ms });
    try {
      const msLeft = () => Math.max(this.#msLeft(), Math.ceil(until - performance.now()));
      const first = () => send(timeoutMs === undefined ? undefined : msLeft());
      const result = await outwaitLimit(first, until, cancelled.signal);
      // The client's own timeout may be shorter than certification.
      const left = Math.floor(until - performance.now());
      const unanswered =
        (result.outcome === "refused" || result.outcome === "unknown") &&
        (result.refusal ?? "unreachable") === "unreachable";
      const again = unanswered && left > 0 && !cancelled.signal.aborted;
      return again ? await send(left) : result;
    } finally {
      for (const source of [signal, this.#closed]) source?.removeEventListener("abort", follow);
      least.end();
    }
  }

  /**
   * Finds how the scan that holds a receipt ended. If it neither ends nor shows that it is alive, it died, or the
   * records are a copy.
   */
  async #awaitOther({ payload, round, asOf }: Conflict): Promise<"gave up" | "used" | "doubtful" | "timeout"> {
    const ageMs = (asOf.header.round - round) * this.#gate.client.network.roundMs;
    for (let look = 1, signs = 0; ; look++) {
      for (; await this.#has(this.#alive(payload, signs + 1)); signs++) look = 1;
      const ended = await this.#ended(payload);
      if (await this.#has(this.#doubted)) return "doubtful";
      if (await this.#has(this.#gaveUp(payload))) return "gave up";
      if (ended) return "used";
      const late = this.#msLeft() === 0 || this.#options.signal?.aborted;
      if (look === LOOKS || (late && ageMs >= signs * ALIVE_EVERY_MS + LOOKS * LOOK_EVERY_MS)) {
        await this.#ensure(this.#doubted);
        return (await this.#ended(payload)) ? "used" : "doubtful";
      }
      if (late) return "timeout";
      await pause(LOOK_EVERY_MS);
    }
  }

  /** Lets later scans pass this one's receipt. It goes on trying, as the ticket is doubtful without the record. */
  async #giveUp(): Promise<void> {
    if (!this.#claimed) return;
    try {
      await this.#ensure(this.#gaveUp(this.#payload));
      if (this.#held) await this.#ensure(this.#shut);
    } catch {
      later(RECORD_AGAIN_MS, () => this.#giveUp());
    }
  }

  /** Adds a name, which may be there already. */
  async #ensure(name: string): Promise<void> {
    if (!(await this.#has(name).catch(() => false))) await this.#gate.scans.add(name);
  }

  #send(spend: Spend) {
    const options = this.#options;
    return this.#gate.client.spend(
      spend,
      options.timeoutMs === undefined ? options : { ...options, timeoutMs: this.#msLeft() },
    );
  }

  #msLeft(): number {
    return Math.max(0, Math.ceil((this.#options.timeoutMs ?? Infinity) - (performance.now() - this.#began)));
  }

  /** Asks for the next step: the ticket, and then each receipt in turn. */
  #sign(source: Hash): Promise<Spend> {
    return askPhone(this.#phone, this.#gate.client.network.id, this.#signed++, source, this.#payload);
  }

  async #has(name: string): Promise<boolean> {
    return this.#gate.scans.has(name);
  }

  // Each record has the state ID, or a holder could bind a second ticket to the payload of another's scan.
  #begun(payload: Hash): string {
    return `${this.#id}-${payload.slice(2 * NAME_BYTES)}.begun`;
  }

  /** The scan saw its receipt. This stays, or a scan that ended would look like one whose records were lost. */
  #saw(payload: Hash): string {
    return `${this.#id}-${payload.slice(2 * NAME_BYTES)}.held`;
  }

  #gaveUp(payload: Hash): string {
    return `${this.#id}-${payload.slice(2 * NAME_BYTES)}.gave-up`;
  }

  #alive(payload: Hash, count: number): string {
    return `${this.#id}-${payload.slice(2 * NAME_BYTES)}.alive-${count}`;
  }

  /** A scan that held the ticket's receipt did not open, and may have removed its record. */
  get #shut(): string {
    return `${this.#id}.shut`;
  }

  get #doubted(): string {
    return `${this.#id}.doubted`;
  }
}

/** Waits out a rate limit, as a rescan sends every earlier receipt at once, and no burst fits any number. */
async function outwaitLimit(send: () => ReturnType<Client["spend"]>, until: number, signal?: AbortSignal) {
  for (;;) {
    const result = await send();
    const limited = "refusal" in result && result.refusal === "rate limited";
    if (!limited || performance.now() + result.retryAfterMs >= until) return result;
    await pause(Math.max(LOOK_EVERY_MS, result.retryAfterMs), signal);
    if (signal?.aborted) return result;
  }
}
