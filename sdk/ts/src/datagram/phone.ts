import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { DatagramOutcome, DatagramRequest, Datagrams } from "../carriers/carrier.js";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import type { Network } from "../verify/network.js";
import { type Announcement, keyInDate, parseAuthorities, verifyAnnouncement } from "./announcement.js";
import type { Certificate } from "./certificate.js";
import {
  contents,
  hello,
  Kind,
  type Message,
  openAnswer,
  Pieces,
  parsePart,
  sealRequest,
  setCookie,
} from "./format.js";
import { Leg, placeOf } from "./leg.js";

/** Hellos go to one gateway after another. If MAX_HELLOS in a row draw nothing, datagrams do not get through. */
const HELLO_GAP_MS = 125;
const LAST_HELLO_WAIT_MS = 225;
const MAX_HELLOS = 4;
/** Nor do they if this many sealed requests in a row draw no answer, whatever the hellos draw. */
const MAX_UNHEARD = 3;
/** Bounds the sockets that one request opens. */
const MAX_LEGS = 16;
/** This many sends in a row that draw nothing show that a gateway is silent. */
const MAX_SENDS = 3;
/** How long after one part of an answer the rest count as lost. */
const PART_GAP_MS = 20;
const MAX_EXPECT_MS = 5000;

/** What a Busy stands for. */
const BUSY = create(pb.StreamAnswerSchema, {
  outcome: pb.Outcome.REFUSED,
  failure: {
    refusal: pb.Refusal.OVERLOADED,
    retryAfterMs: 1000,
    gatewayBusy: true,
    message: "the gateway is overloaded; try another, or try again shortly",
  },
});

interface KeptKey extends Announcement {
  /** On the monotonic clock. */
  readonly heardAt: number;
  readonly roundTripMs: number;
}

/** Sends requests as sealed datagrams, and keeps the gateways' keys, which saves the next request a round trip. */
export class Phone implements Datagrams {
  readonly network: Network;
  readonly kept = new Map<string, KeptKey>();
  #authorities: Certificate[] | undefined;

  constructor(network: Network) {
    this.network = network;
  }

  get authorities(): Certificate[] {
    this.#authorities ??= parseAuthorities(this.network.ca);
    return this.#authorities;
  }

  ask(request: DatagramRequest, signal: AbortSignal): Promise<DatagramOutcome> {
    return new Promise((resolve) => new Errand(this, request, signal, resolve).start());
  }
}

/** One request on its way. It goes on to the next gateway, still listening to the last, whenever one falls silent. */
class Errand {
  readonly #phone: Phone;
  readonly #request: DatagramRequest;
  readonly #signal: AbortSignal;
  readonly #resolve: (outcome: DatagramOutcome) => void;
  readonly #legs: Leg[] = [];
  /** Sent since a gateway was last heard. */
  #hellos = 0;
  /** The requests sealed since an answer last opened. */
  #unheard = 0;
  #nextLeg: NodeJS.Timeout | undefined;
  /** The requests that have left, less those that have had their final answer. */
  #sealed = 0;
  /** Held back while another request of the spend may yet be answered. */
  #refusal: { reply: pb.StreamAnswer; from: string } | undefined;
  #accepted: pb.Acceptance | undefined;
  #over = false;

  constructor(phone: Phone, request: DatagramRequest, signal: AbortSignal, resolve: (o: DatagramOutcome) => void) {
    this.#phone = phone;
    this.#request = request;
    this.#signal = signal;
    this.#resolve = resolve;
  }

  start(): void {
    this.#signal.addEventListener("abort", this.#abort);
    if (this.#signal.aborted) this.#abort();
    else this.#startLeg();
  }

  readonly #abort = () => this.#finish({ error: this.#signal.reason });

  #finish(end: { reply: pb.StreamAnswer; from: string } | { error: unknown }): void {
    this.#over = true;
    this.#signal.removeEventListener("abort", this.#abort);
    clearTimeout(this.#nextLeg);
    for (const leg of this.#legs) leg.end();
    this.#resolve({ ...end, accepted: this.#accepted, unanswered: this.#sealed > 0 });
  }

  #startLegAfter(ms: number): void {
    clearTimeout(this.#nextLeg);
    if (!this.#over) this.#nextLeg = setTimeout(() => this.#startLeg(), ms);
  }

  #startLeg(): void {
    if (this.#refusal) {
      this.#finish(this.#refusal);
      return;
    }
    if (this.#hellos === MAX_HELLOS || this.#unheard >= MAX_UNHEARD || this.#legs.length === MAX_LEGS) {
      this.#finish({ error: new Error("no gateway answers datagrams") });
      return;
    }
    const { urls } = this.#request;
    const leg = new Leg(urls[this.#legs.length % urls.length] as string);
    // Only the first leg is sealed unasked. After silence, a gateway must be heard before it gets a second copy.
    const kept = this.#legs.length === 0 ? this.#phone.kept.get(leg.url) : undefined;
    this.#legs.push(leg);
    this.#startLegAfter(++this.#hellos === MAX_HELLOS ? LAST_HELLO_WAIT_MS : HELLO_GAP_MS);
    const drop = () => this.#drop(leg);
    leg
      .connect((message) => this.#take(leg, message), drop)
      .then(() => {
        if (leg.stage === "ended") return;
        if (kept && keyInDate(kept.timeMs, Date.now())) return this.#ask(leg, kept, new Uint8Array());
        leg.datagram = hello(leg.id);
        return leg.send();
      }, drop);
  }

  /** Gives up on a leg that cannot lead to an answer. */
  #drop(leg: Leg): void {
    if (leg.stage === "ended") return;
    leg.end();
    this.#phone.kept.delete(leg.url);
    const lastHelloWaits = this.#hellos === MAX_HELLOS && this.#legs.some(({ stage }) => stage === "greeting");
    if (!lastHelloWaits) this.#replace();
  }

  /** Has another gateway tried at once, unless one is still answering. */
  #replace(): void {
    if (!this.#legs.some(({ stage }) => stage === "asking")) this.#startLegAfter(0);
  }

  /** Makes this the leg to wait for, and stops looking for other gateways. */
  #relyOn(leg: Leg): void {
    leg.stage = "asking";
    leg.unanswered = 0;
    this.#hellos = 0;
    clearTimeout(this.#nextLeg);
    for (const other of this.#legs) if (other.stage === "greeting") other.end();
  }

  async #ask(leg: Leg, kept: KeptKey, cookie: Uint8Array): Promise<void> {
    this.#relyOn(leg);
    leg.datagram = undefined;
    leg.pieces = new Pieces();
    leg.roundTripMs = kept.roundTripMs;
    try {
      const asked = toBinary(pb.StreamRequestSchema, create(pb.StreamRequestSchema, this.#request.asked));
      const stampMs = kept.timeMs + Math.floor(performance.now() - kept.heardAt);
      const plaintext = contents(stampMs, this.#request.token, asked);
      const { datagram, key } = await sealRequest(this.#phone.network.id, kept.key, leg.id, plaintext);
      if (leg.stage === "ended") return;
      setCookie(datagram, cookie);
      leg.datagram = datagram;
      leg.key = key;
      this.#sealed++;
      this.#unheard++;
      this.#repeat(leg);
    } catch (error) {
      this.#finish({ error });
    }
  }

  #repeat(leg: Leg): void {
    if (leg.unanswered >= MAX_SENDS) {
      leg.stage = "listening";
      this.#replace();
      return;
    }
    leg.send();
    if (leg.stage === "asking") this.#repeatAfter(leg, leg.patienceMs);
  }

  #repeatAfter(leg: Leg, ms: number): void {
    leg.after(ms, () => this.#repeat(leg));
  }

  #take(leg: Leg, message: Message): void {
    try {
      if (message.kind === Kind.retry && leg.retry(message.cookie)) this.#repeat(leg);
      if (message.kind === Kind.key && leg.stage === "greeting") this.#takeKey(leg, message);
      if (message.kind === Kind.busy && leg.stage === "greeting") this.#takeRefusal(leg, BUSY);
      if (message.kind === Kind.stale && leg.stage === "asking") this.#drop(leg);
      if (message.kind === Kind.answer) this.#takeAnswer(leg, message);
    } catch {
      // Anyone can send a datagram, so one that is false is as good as none.
    }
  }

  #takeKey(leg: Leg, message: Message): void {
    const heardAt = performance.now();
    const whole = leg.pieces.add(parsePart(message.body));
    if (!whole) return;
    const { network, authorities } = this.#phone;
    let announced: Announcement;
    try {
      announced = verifyAnnouncement(whole, network.id, authorities, placeOf(leg.url).name, Date.now());
    } catch {
      this.#drop(leg);
      return;
    }
    if (this.#refusal) return;
    const kept = { ...announced, heardAt, roundTripMs: heardAt - leg.sentAt };
    this.#phone.kept.set(leg.url, kept);
    void this.#ask(leg, kept, message.cookie);
  }

  #takeAnswer(leg: Leg, message: Message): void {
    if (!leg.key) return;
    const part = parsePart(openAnswer(leg.key, message));
    this.#unheard = 0;
    if (part.count === 0) {
      this.#takeNotice(leg, part.piece);
      return;
    }
    const whole = leg.pieces.add(part);
    if (whole) {
      // A copy, as a Buffer's slices share memory.
      this.#takeFinal(leg, fromBinary(pb.StreamAnswerSchema, Uint8Array.from(whole)));
      return;
    }
    this.#relyOn(leg);
    this.#repeatAfter(leg, PART_GAP_MS);
  }

  #takeFinal(leg: Leg, reply: pb.StreamAnswer): void {
    this.#sealed--;
    if (reply.outcome === pb.Outcome.REFUSED) this.#takeRefusal(leg, reply);
    else this.#finish({ reply, from: leg.url });
  }

  /** Each silent gateway is asked once more. One that was only slow then refuses too. */
  #takeRefusal(leg: Leg, reply: pb.StreamAnswer): void {
    leg.end();
    this.#refusal = { reply, from: leg.url };
    for (const other of this.#legs.filter(({ stage }) => stage === "listening")) {
      this.#relyOn(other);
      this.#repeat(other);
    }
    this.#replace();
  }

  #takeNotice(leg: Leg, piece: Buffer): void {
    const expectMs = piece.readUInt16BE();
    if (piece.length > 2) this.#accepted ??= fromBinary(pb.AcceptanceSchema, piece.subarray(2));
    if (this.#accepted && this.#request.untilAccepted) {
      const reply = create(pb.StreamAnswerSchema, { outcome: pb.Outcome.ACCEPTED, acceptance: this.#accepted });
      this.#takeFinal(leg, reply);
      return;
    }
    if (leg.pieces.started) return; // it has been overtaken by the answer
    this.#relyOn(leg);
    this.#repeatAfter(leg, Math.min(Math.max(expectMs, leg.patienceMs), MAX_EXPECT_MS));
  }
}
