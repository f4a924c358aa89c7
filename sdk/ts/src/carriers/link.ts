import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import { Code, ConnectError } from "@connectrpc/connect";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import { unlessAborted, within } from "../time.js";
import type { Hash } from "../verify/bytes.js";
import { nonceRoot, parseConfirmation } from "../verify/confirmation.js";
import { check, InvalidError } from "../verify/errors.js";
import {
  type Channel,
  type Errand,
  type News,
  type Question,
  type Streamed,
  streamed,
  unauthorized,
} from "./carrier.js";
import type { Gateway, Socket } from "./gateway.js";
import { Pulse } from "./pulse.js";

const MAX_MESSAGE_BYTES = 64 << 10;
/** A request takes under 200 bytes, so this many fit in a message. */
const MAX_BATCH = 256;
/** An answer may lean on any of the last four checkpoints that the gateway sent, and of the last four confirmations. */
const KEPT = 4;
const CONNECT_TIMEOUT_MS = 6000;
const PROBE_AFTER_MS = 300;
const REVIEW_MS = 500;
/** A gateway sends at least a heartbeat a second while it owes answers. */
const MAX_SILENT_REVIEWS = 6;

/** One WebSocket to one gateway. It matches answers to tries, and neither verifies nor retries. */
export class Link {
  /** The gateway's, when it was opened. */
  readonly token: string | undefined;
  readonly #gateway: Gateway;
  readonly #socket: Socket;
  /** Settles once the socket is open, with nothing, or with why it did not open. */
  readonly #opening: Promise<News | undefined>;
  readonly #waiting = new Map<bigint, Errand>();
  readonly #reviews: ReturnType<typeof setInterval>;
  readonly #pulse: Pulse;
  #unsent: (Streamed & { tag: bigint })[] = [];
  /** Both are newest first. */
  #checkpoints: { round: bigint; checkpoint: Uint8Array; heldHash: Uint8Array }[] = [];
  #confirmations: { root: Hash; confirmation: Uint8Array }[] = [];
  #nextTag = 0n;
  #silentReviews = 0;
  #users = 0;
  #opened = false;
  #closed = false;

  /** `wanted` says whether to stay open while idle. */
  constructor(gateway: Gateway, wanted: () => boolean, opened: () => void) {
    this.#gateway = gateway;
    this.token = gateway.token;
    this.#pulse = new Pulse(PROBE_AFTER_MS, () => this.#probe());
    this.#socket = gateway.openSocket();
    this.#socket.binaryType = "arraybuffer";
    this.#socket.onmessage = (event) => this.#receive(event.data);
    this.#opening = within(CONNECT_TIMEOUT_MS, undefined, (signal) => this.#open(signal));
    void this.#opening.then((refusal) => refusal ?? opened());
    this.#reviews = setInterval(() => {
      this.#silentReviews = this.#waiting.size > 0 ? this.#silentReviews + 1 : 0;
      if (this.#silentReviews > MAX_SILENT_REVIEWS) this.close(new Error(`${gateway.url} has gone silent`));
      else if (this.#users === 0 && !wanted()) this.close();
    }, REVIEW_MS);
  }

  get closed(): boolean {
    return this.#closed;
  }

  get up(): boolean {
    return this.#opened && !this.#closed;
  }

  open(errand: Errand): Channel {
    const tag = this.#nextTag++;
    this.#users++;
    errand.signal.addEventListener("abort", () => {
      this.#users--;
      this.#waiting.delete(tag);
    });
    void this.#opening.then((refusal) =>
      errand.report(refusal ?? { kind: "ready", roundTripMs: this.#pulse.distanceMs }),
    );
    return { send: () => this.#send(tag, errand) };
  }

  #send(tag: bigint, errand: Errand): void {
    if (this.#closed) return void errand.report(this.#cannotOpen());
    this.#waiting.set(tag, errand);
    this.#pulse.watch(errand);
    if (this.#unsent.length === 0) queueMicrotask(() => this.#flush());
    this.#unsent.push({ tag, ...streamed(errand) });
  }

  #cannotOpen(): News {
    return { kind: "lost", unsent: true, error: new Error(`cannot open a stream to ${this.#gateway.url}`) };
  }

  /** Ends the tries in flight with `error`. */
  close(error: unknown = new Error(`lost the stream to ${this.#gateway.url}`)): void {
    if (this.#closed) return;
    this.#closed = true;
    clearInterval(this.#reviews);
    for (const errand of this.#waiting.values()) errand.report({ kind: "lost", unsent: false, error });
    this.#socket.close();
  }

  async #open(signal: AbortSignal): Promise<News | undefined> {
    const began = performance.now();
    const opened = new Promise((resolve, reject) => {
      this.#socket.onopen = resolve;
      this.#socket.onclose = this.#socket.onerror = (event: unknown) => {
        reject(event);
        this.close();
      };
    });
    try {
      await unlessAborted(opened, signal);
      this.#opened = true;
      this.#pulse.measure((performance.now() - began) / 2); // opening takes at least two round trips
      this.#pulse.hear();
      return undefined;
    } catch {
      const abandoned = this.#users === 0;
      this.close();
      return abandoned ? this.#cannotOpen() : this.#whyRefused(signal);
    }
  }

  /** A WebSocket hides the HTTP status of a failed opening, so a single call finds out if the token was the cause. */
  #whyRefused(signal: AbortSignal): Promise<News> {
    return this.#gateway.rpc.getRound({}, { signal }).then(
      () => this.#cannotOpen(),
      (error) => {
        const { code, rawMessage } = ConnectError.from(error);
        return code === Code.Unauthenticated ? unauthorized(rawMessage) : this.#cannotOpen();
      },
    );
  }

  /** A gateway answers an empty message at once. */
  #probe(): void {
    if (this.up) this.#socket.send(new Uint8Array());
  }

  #flush(): void {
    const unsent = this.#unsent;
    this.#unsent = [];
    for (let i = 0; i < unsent.length && !this.#closed; i += MAX_BATCH) {
      const message = create(pb.ExchangeRequestSchema, { requests: unsent.slice(i, i + MAX_BATCH) });
      this.#socket.send(toBinary(pb.ExchangeRequestSchema, message));
    }
  }

  #receive(data: unknown): void {
    this.#silentReviews = 0;
    this.#pulse.hear();
    try {
      check(data instanceof ArrayBuffer && data.byteLength <= MAX_MESSAGE_BYTES, "a message is text, or too large");
      for (const answer of fromBinary(pb.ExchangeResponseSchema, new Uint8Array(data)).answers) this.#deliver(answer);
    } catch (cause) {
      this.close(cause instanceof InvalidError ? cause : new InvalidError("a message is not protobuf", { cause }));
    }
  }

  #deliver(answer: pb.StreamAnswer): void {
    const { asOfRound: round, checkpoint, heldHash, confirmation } = answer;
    if (checkpoint.length > 0) {
      this.#checkpoints = [{ round, checkpoint, heldHash }, ...this.#checkpoints].slice(0, KEPT);
    }
    if (confirmation.length > 0) {
      const { root } = parseConfirmation(confirmation);
      this.#confirmations = [{ root, confirmation }, ...this.#confirmations].slice(0, KEPT);
    }
    const errand = this.#waiting.get(answer.tag);
    if (answer.outcome === pb.Outcome.ACCEPTED && answer.proof.length === 0) {
      errand?.report({ kind: "notice", expectMs: 0, acceptance: answer.acceptance });
      return;
    }
    if (!errand) return;
    const kept = this.#checkpoints.find((kept) => kept.round === round) ?? answer;
    const shared = {
      checkpoint: kept.checkpoint,
      heldHash: kept.heldHash,
      confirmation: this.#confirmationOf(answer, errand.question),
    };
    this.#waiting.delete(answer.tag);
    errand.report({ kind: "reply", reply: { ...answer, ...shared } });
  }

  #confirmationOf({ confirmation, noncePath }: pb.StreamAnswer, question: Question): Uint8Array {
    if (confirmation.length > 0 || noncePath.length === 0 || "spend" in question || !question.nonce)
      return confirmation;
    const root = nonceRoot(question.nonce(), noncePath);
    const kept = this.#confirmations.find((kept) => kept.root === root);
    check(kept, "an answer leans on a confirmation that was not sent");
    return kept.confirmation;
  }
}
