// The choice of a phone's knocks while it waits for a turn. The caller does the waiting.

import type { Ask } from "./events.js";
import type { Memory } from "./memory.js";
import { BLOCKED_FOR_MS, jitter } from "./waits.js";

/** How long the first knock is listened for. Each that draws nothing doubles it, since silence most often means a full link. */
const [KNOCK_MS, MAX_KNOCK_MS] = [1000, 16_000];
/** After ROOM_KNOCKS draw nothing, one goes to the gateway's own address, and the next by HTTPS. Then they start again. */
const [ROOM_KNOCKS, KNOCKS_IN_CYCLE] = [3, 5];
/** A ticket is given up after this many draw nothing. That outlasts a gateway's restart. */
const FAITHFUL_KNOCKS = KNOCKS_IN_CYCLE;

/** A datagram to the gateway's waiting room, or to itself if it has none; a datagram to its own address; or a call. */
export type Way = "room" | "gateway" | "https";

/** One request for a turn. */
export interface Knock {
  readonly gateway: number;
  readonly way: Way;
  /** It shows the last ticket, which this gateway gave. */
  readonly withTicket: boolean;
  /** How long to wait for the reply. A knock that fails sooner is waited out too, unless `mayFailFast`. */
  readonly listenMs: number;
  readonly mayFailFast: boolean;
}

export class Line {
  readonly #memory: Memory;
  readonly #mayUseHttps: boolean;
  #gateway: number;
  #hasTicket: boolean;
  #onlyHttps: boolean;
  /** Knocks in a row that drew nothing. */
  #misses = 0;
  #askedOther = false;

  /** Starts at a gateway, whose ticket the phone may hold. */
  constructor(
    memory: Memory,
    now: number,
    by: Pick<Ask, "carrier" | "mayUseHttps">,
    gateway: number,
    hasTicket: boolean,
  ) {
    this.#memory = memory;
    this.#mayUseHttps = by.mayUseHttps;
    this.#gateway = gateway;
    this.#hasTicket = hasTicket;
    this.#onlyHttps = by.carrier !== "datagram" || (by.mayUseHttps && now < memory.blockedUntil);
  }

  next(): Knock {
    const [way, waitMs] = [this.#way, Math.min(KNOCK_MS * 2 ** this.#misses, MAX_KNOCK_MS)];
    const handshakeMs = way === "https" ? 2 * KNOCK_MS : 0;
    return {
      gateway: this.#gateway,
      way,
      withTicket: this.#hasTicket,
      listenMs: waitMs - jitter(this.#memory.policy, waitMs) + handshakeMs,
      // A closed port shows that the link has room.
      mayFailFast: way !== "https" && !this.#hasTicket && this.#misses < KNOCKS_IN_CYCLE,
    };
  }

  get #way(): Way {
    const step = this.#misses % KNOCKS_IN_CYCLE;
    if (this.#onlyHttps || (step > ROOM_KNOCKS && this.#mayUseHttps)) return "https";
    return step < ROOM_KNOCKS ? "room" : "gateway";
  }

  /** Takes a knock that drew nothing. A phone with no place to lose asks the next gateway. */
  missed(): void {
    this.#misses++;
    this.#hasTicket &&= this.#misses < FAITHFUL_KNOCKS;
    if (!this.#hasTicket) this.#gateway = (this.#gateway + 1) % this.#memory.place.count;
  }

  /** Takes a knock that found the line too long. It returns whether to ask one other gateway. */
  turnedAway(): boolean {
    const { count } = this.#memory.place;
    if (this.#hasTicket || this.#askedOther || count === 1) return false;
    [this.#gateway, this.#askedOther] = [(this.#gateway + 1) % count, true];
    return true;
  }

  /** Takes a knock that drew a ticket. If only HTTPS got through, the spend starts by it too. */
  answered(now: number): void {
    const fellBack = !this.#onlyHttps && this.#way === "https";
    if (fellBack) [this.#onlyHttps, this.#memory.blockedUntil] = [true, now + BLOCKED_FOR_MS];
    [this.#misses, this.#hasTicket] = [0, true];
  }
}
