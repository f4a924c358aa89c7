// The wait for a turn, which comes before a spend is sent or after it has been refused for want of room.

import { randomBytes } from "@noble/hashes/utils.js";
import { encodeKnock, KNOCK_ID_BYTES, type Knocker, type Summons } from "../carriers/knock.js";
import type { Ask } from "../machine/events.js";
import { type Knock, Line } from "../machine/line.js";
import type { Memory } from "../machine/memory.js";
import { type Countdown, pause, unlessAborted, within } from "../time.js";
import type { CallOptions } from "./options.js";
import type { Rotation } from "./rotation.js";

/** Bounds how often a gateway, or anyone on the path, can make a phone knock. */
export const LEAST_RETURN_MS = 250;

/** No turn came in the time that the caller allowed. Nothing has been sent. */
export class NoTurnError extends Error {
  override readonly name = "NoTurnError";
  /** How much longer the wait would have been, or 0 if no gateway has said. */
  readonly expectedMs: number;

  constructor(expectedMs: number) {
    const busy = `the gateways are busy, and a turn would take about ${Math.round(expectedMs / 1000)} s more`;
    super(expectedMs > 0 ? busy : "no gateway gave a turn in time");
    this.expectedMs = expectedMs;
  }
}

/** A place in the line of a gateway, by the machine's numbers. */
export interface Turn {
  readonly gateway: number;
  readonly ticket?: Uint8Array;
}

export interface Doors extends Pick<Ask, "carrier" | "mayUseHttps"> {
  /** Absent where there is no UDP. */
  readonly knocker: Knocker | undefined;
  /** By a gateway's URL, the other address at which it gives turns. */
  readonly rooms: Readonly<Record<string, string>>;
}

export class Lines {
  readonly #memory: Memory;
  readonly #rotation: Rotation;
  readonly #doors: Doors;

  constructor(memory: Memory, rotation: Rotation, doors: Doors) {
    this.#memory = memory;
    this.#rotation = rotation;
    this.#doors = doors;
  }

  /**
   * Resolves once a gateway calls the phone in, or with nothing if it gives this caller no turns. So it does too if a
   * `hurried` caller's first knock draws nothing. It throws NoTurnError, or the signal's reason.
   */
  async wait(
    from: Turn,
    clock: Countdown,
    { signal, onWait }: CallOptions,
    hurried: boolean,
  ): Promise<Turn | undefined> {
    const line = new Line(this.#memory, performance.now(), this.#doors, from.gateway, from.ticket !== undefined);
    let [{ ticket }, expectedMs] = [from, 0];
    while (clock.leftMs > 0 && !signal?.aborted) {
      const knock = line.next();
      const reply = await this.#knock(knock, knock.withTicket ? ticket : undefined, clock, signal);
      if (reply === "no line" || (reply === "missed" && hurried && !knock.withTicket)) return undefined;
      if (reply === "missed") {
        line.missed();
        continue;
      }
      const { call, waitMs } = reply;
      if (call === "give up" && !hurried && line.turnedAway()) {
        expectedMs = reply.expectedMs;
        continue;
      }
      if (call === "give up" || waitMs > clock.leftMs) throw new NoTurnError(Math.max(reply.expectedMs, waitMs));
      line.answered(performance.now());
      // Outside this call, so that the callback's own error ends no wait.
      if (onWait) queueMicrotask(() => onWait(reply.expectedMs));
      [ticket, expectedMs] = [reply.ticket, Math.max(reply.expectedMs - waitMs, 0)];
      await pause(call === "come in" ? waitMs : Math.min(Math.max(waitMs, LEAST_RETURN_MS), clock.leftMs), signal);
      if (call === "come in" && !signal?.aborted) return { gateway: knock.gateway, ticket };
    }
    throw signal?.aborted ? signal.reason : new NoTurnError(expectedMs);
  }

  #knock(knock: Knock, ticket: Uint8Array | undefined, clock: Countdown, signal: AbortSignal | undefined) {
    const bytes = encodeKnock(randomBytes(KNOCK_ID_BYTES), ticket, clock.leftMs);
    return within(Math.min(knock.listenMs, clock.leftMs), signal, async (listening) => {
      try {
        return (await unlessAborted(this.#send(knock, bytes, listening), listening)) ?? "no line";
      } catch {
        if (!knock.mayFailFast) await pause(knock.listenMs, listening);
        return "missed";
      }
    });
  }

  #send({ gateway, way }: Knock, bytes: Uint8Array, signal: AbortSignal): Promise<Summons | undefined> {
    const [to, { knocker, rooms }] = [this.#rotation.at(gateway), this.#doors];
    if (way === "https" || !knocker) return to.knock(bytes, signal);
    return knocker(to.url, way === "room" ? (rooms[to.url] ?? rooms[`${to.url}/`]) : undefined, bytes, signal);
  }
}
