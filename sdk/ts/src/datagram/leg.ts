import { randomBytes } from "node:crypto";
import { createSocket, type Socket } from "node:dgram";
import { lookup } from "node:dns/promises";
import { type AnswerKey, ID_BYTES, type Message, Pieces, parseMessage, setCookie } from "./format.js";

/** Anyone on the path can send a cookie, so one leg takes only so many. */
const MAX_RETRIES = 3;

/** Where a gateway takes datagrams. `name` is what its certificate must say, if anyone vouches for it. */
export function placeOf(url: string): { host: string; port: number; name: string | undefined } {
  const { protocol, hostname, port } = new URL(url);
  const host = hostname.replace(/^\[|\]$/g, "");
  const secure = protocol === "https:";
  return { host, port: Number(port || (secure ? 443 : 80)), name: secure ? host : undefined };
}

/** A request's dealings with one gateway, over a socket of their own. */
export class Leg {
  readonly url: string;
  readonly id = randomBytes(ID_BYTES);
  /** It has sent a hello; has sent the request, and repeats it; has met silence, but would take an answer; or is over. */
  stage: "greeting" | "asking" | "listening" | "ended" = "greeting";
  /** The hello, and later the request. */
  datagram: Uint8Array | undefined;
  key: AnswerKey | undefined;
  pieces = new Pieces();
  sentAt = 0;
  unanswered = 0;
  roundTripMs = 0;
  #retries = 0;
  #socket: Socket | undefined;
  #timer: NodeJS.Timeout | undefined;

  constructor(url: string) {
    this.url = url;
  }

  /** Calls `failed` if the socket fails later, as when the gateway's port is closed. */
  async connect(receive: (message: Message) => void, failed: () => void): Promise<void> {
    const { host, port } = placeOf(this.url);
    const found = await lookup(host, { all: true });
    const place = found.find(({ family }) => family === 4) ?? found[0];
    if (!place || this.stage === "ended") throw new Error(`no address for ${host}`);
    const socket = createSocket(place.family === 4 ? "udp4" : "udp6");
    this.#socket = socket;
    socket.on("error", failed);
    socket.on("message", (datagram) => {
      const message = parseMessage(datagram);
      if (message?.id.equals(this.id)) receive(message);
    });
    await new Promise<void>((resolve, reject) => {
      socket.connect(port, place.address, (error?: Error) => (error ? reject(error) : resolve()));
    });
  }

  /** How long a reply may take. */
  get patienceMs(): number {
    return this.roundTripMs + Math.max(this.roundTripMs / 2, 60);
  }

  send(): void {
    this.unanswered++;
    this.sentAt = performance.now();
    // One that cannot be sent is as good as lost.
    if (this.datagram) this.#socket?.send(this.datagram, () => {});
  }

  /** Takes a cookie, and reports whether to send again. */
  retry(cookie: Uint8Array): boolean {
    if (!this.datagram || this.#retries++ >= MAX_RETRIES) return false;
    setCookie(this.datagram, cookie);
    this.unanswered = 0;
    return true;
  }

  /** Replaces the leg's one timer. */
  after(ms: number, then: () => void): void {
    clearTimeout(this.#timer);
    this.#timer = setTimeout(then, ms);
  }

  end(): void {
    clearTimeout(this.#timer);
    this.#socket?.close();
    this.#socket = undefined;
    this.stage = "ended";
  }
}
