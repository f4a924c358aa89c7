import { createClient, type Client as Rpc } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { bounded } from "../bounded.js";
import { Gateway as Service } from "../generated/keelstone/v1/keelstone_pb.js";
import { pause, within } from "../time.js";
import { toHex } from "../verify/bytes.js";
import type { Carrier, Destination, News } from "./carrier.js";
import { type Knocker, parseTurn, type Summons } from "./knock.js";
import { Pulse } from "./pulse.js";

/** The part of a WebSocket that a stream uses. */
export type Socket = Pick<WebSocket, "binaryType" | "onopen" | "onmessage" | "onclose" | "onerror" | "send" | "close">;

/** How the SDK reaches the network. Node's entry point has one that honours the network file's `ca`. */
export interface Platform {
  readonly fetch: typeof fetch;
  openSocket(url: string, protocols: string[]): Socket;
  /** Whether an error from fetch shows that no byte of the request left this machine. */
  neverSent(error: unknown): boolean;
  /** Whether fetch never sends a request again by itself. A browser's does, unseen, when a connection fails. */
  readonly sendsOnce?: boolean;
  /** Absent where there is no UDP, as in a browser. */
  readonly datagrams?: Carrier<Destination>;
  /** Asks for a turn by datagram. Without it, that goes by fetch. */
  readonly knocker?: Knocker;
  close(): void;
}

/** A browser does not say why a fetch failed, so any of them may have got through. */
export const webPlatform: Platform = {
  fetch: (input, init) => fetch(input, init),
  openSocket: (url, protocols) => new WebSocket(url, protocols),
  neverSent: () => false,
  close() {},
};

/** Bounds the response to a single call, and each message of a watch. A list of handovers is the largest. */
const MAX_RESPONSE_BYTES = 4 << 20;

/** Longer than on a stream, since each probe of single calls is an HTTP request. */
const PROBE_AFTER_MS = 500;
/** How long a probe, or a question about a gateway's fitness, is waited for. */
const ASK_TIMEOUT_MS = 3000;

/** The connections to one gateway. */
export class Gateway {
  readonly url: string;
  readonly rpc: Rpc<typeof Service>;
  readonly platform: Platform;
  /** Watches the single calls. */
  readonly pulse = new Pulse(PROBE_AFTER_MS, () => void this.#ping().catch(() => {}));
  token: string | undefined;
  #greeting: Promise<News> | undefined;

  constructor(address: string, token: string | undefined, platform: Platform) {
    this.url = checkUrl(address);
    this.platform = platform;
    this.token = token;
    const send: typeof fetch = (input, init) => this.#send(input, init);
    this.rpc = createClient(Service, createConnectTransport({ baseUrl: this.url, useBinaryFormat: true, fetch: send }));
  }

  /** A browser cannot set a header on a WebSocket, so the token travels as a subprotocol. */
  openSocket(): Socket {
    const protocols = ["keelstone.v1", ...(this.token ? [`keelstone.token.${this.token}`] : [])];
    return this.platform.openSocket(`${this.url.replace(/^http/, "ws")}/${Service.typeName}/Exchange`, protocols);
  }

  /** Whether it sees fresh rounds and a leader for every shard. */
  fit(): Promise<boolean> {
    return within(ASK_TIMEOUT_MS, undefined, (signal) => this.rpc.status({}, { signal })).then(
      ({ paused, nodes, cut }) => !paused && nodes.filter((node) => node.up && node.leader).length >= cut.length,
      () => false,
    );
  }

  /**
   * Opens a try. fetch hides its connections, so a ping stands in for the handshake with a gateway that is not known
   * to be alive, and leaves a connection for the call. Tries that open meanwhile share it.
   */
  async greet(): Promise<News> {
    const ready = () => ({ kind: "ready", roundTripMs: this.pulse.distanceMs }) as const;
    if (this.pulse.alive) return ready();
    const began = performance.now();
    this.#greeting ??= this.#ping()
      .then(() => this.pulse.measure(performance.now() - began))
      .then(() => pause(0)) // Node frees the ping's connection only on its next turn, and would open a second
      // A proxy may pass calls and not pings, so only a failure to connect rules a gateway out.
      .then(ready, (cause): News => {
        const error = new Error(`cannot connect to ${this.url}`, { cause });
        return this.platform.neverSent(cause) ? { kind: "lost", unsent: true, error } : ready();
      })
      .finally(() => (this.#greeting = undefined));
    return this.#greeting;
  }

  /** Asks for a turn. It resolves with nothing if the gateway gives this caller none, and throws if it may yet. */
  async knock(knock: Uint8Array, signal: AbortSignal): Promise<Summons | undefined> {
    const response = await this.#send(`${this.url}/turn?knock=${toHex(knock)}`, { signal });
    const body = new Uint8Array(await response.arrayBuffer());
    if (response.status === 429 || response.status >= 500) throw new Error(`${this.url} answers ${response.status}`);
    return parseTurn(body, knock);
  }

  /** It carries no token, so a browser needs no preflight. Any response is a sign of life. */
  async #ping(): Promise<void> {
    const url = `${this.url}/ping`;
    await within(ASK_TIMEOUT_MS, undefined, (signal) => this.platform.fetch(url, { signal, redirect: "error" }));
    this.pulse.hear();
  }

  async #send(input: Parameters<typeof fetch>[0], init: RequestInit | undefined): Promise<Response> {
    const headers = new Headers(init?.headers);
    if (this.token) headers.set("Authorization", `Bearer ${this.token}`);
    const response = await this.platform.fetch(input, { ...init, headers, redirect: "error" });
    this.pulse.hear();
    // A stream of rounds has no end. Its reader hangs up when no round verifies in time.
    const endless = response.ok && headers.get("Content-Type") === "application/connect+proto";
    if (!endless || !response.body) return bounded(response, MAX_RESPONSE_BYTES);
    const body = response.body.pipeThrough(limitEach(MAX_RESPONSE_BYTES));
    return new Response(body, { status: response.status, headers: [...response.headers] });
  }
}

/** Connect would buffer a message of any length. Each starts with a byte of flags, and four of length. */
function limitEach(bytes: number): TransformStream<Uint8Array, Uint8Array> {
  const prefix = new DataView(new ArrayBuffer(5));
  let filled = 0;
  let at = 0; // where the prefix goes on, counted from the start of the next chunk
  return new TransformStream({
    transform(chunk, out) {
      while (at < chunk.length) {
        prefix.setUint8(filled++, chunk[at++] ?? 0);
        if (filled < prefix.byteLength) continue;
        if (prefix.getUint32(1) > bytes) throw new Error("the gateway's message is too large");
        at += prefix.getUint32(1);
        filled = 0;
      }
      at -= chunk.length;
      out.enqueue(chunk);
    },
  });
}

function checkUrl(address: string): string {
  if (!/^https?:\/\/[^/]/i.test(address)) {
    throw new TypeError(`gateway "${address}" is not a URL such as https://gateway.example:7400`);
  }
  const url = new URL(address);
  if (url.protocol === "http:" && !/^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname)) {
    throw new TypeError(`gateway "${address}" is not on loopback: use https://`);
  }
  return url.origin + url.pathname.replace(/\/$/, "");
}
