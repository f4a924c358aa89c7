import { createClient, type Client as Rpc } from "@connectrpc/connect";
import { createConnectTransport } from "@connectrpc/connect-web";
import { Gateway as Service } from "../generated/keelstone/v1/keelstone_pb.js";

/** The part of a WebSocket that a stream uses. */
export type Socket = Pick<WebSocket, "binaryType" | "onopen" | "onmessage" | "onclose" | "onerror" | "send" | "close">;

/** How the SDK reaches the network. Node's entry point has one that honours the network file's `ca`. */
export interface Platform {
  readonly fetch: typeof fetch;
  openSocket(url: string, protocols: string[]): Socket;
  /** Whether an error from fetch shows that no byte of the request left this machine. */
  neverSent(error: unknown): boolean;
  close(): void;
}

/** A browser does not say why a fetch failed, so any of them may have got through. */
export const webPlatform: Platform = {
  fetch: (input, init) => fetch(input, init),
  openSocket: (url, protocols) => new WebSocket(url, protocols),
  neverSent: () => false,
  close() {},
};

/** Bounds the response to a single call. A list of handovers is the largest. */
const MAX_RESPONSE_BYTES = 4 << 20;

/** A request failed before any of it was sent. */
export class NeverSentError extends Error {}

/** The connections to one gateway. */
export class Gateway {
  readonly url: string;
  readonly rpc: Rpc<typeof Service>;
  readonly platform: Platform;
  readonly #token: string | undefined;

  constructor(address: string, token: string | undefined, platform: Platform) {
    this.url = checkUrl(address);
    this.platform = platform;
    this.#token = token;
    const send: typeof fetch = (input, init) => this.#send(input, init);
    this.rpc = createClient(Service, createConnectTransport({ baseUrl: this.url, useBinaryFormat: true, fetch: send }));
  }

  /** A browser cannot set a header on a WebSocket, so the token travels as a subprotocol. */
  openSocket(): Socket {
    const protocols = ["keelstone.v1", ...(this.#token ? [`keelstone.token.${this.#token}`] : [])];
    return this.platform.openSocket(`${this.url.replace(/^http/, "ws")}/${Service.typeName}/Exchange`, protocols);
  }

  async #send(input: Parameters<typeof fetch>[0], init: RequestInit | undefined): Promise<Response> {
    const headers = new Headers(init?.headers);
    if (this.#token) headers.set("Authorization", `Bearer ${this.#token}`);
    const response = await this.platform.fetch(input, { ...init, headers, redirect: "error" });
    // A stream of rounds has no end. Its reader hangs up when no round verifies in time.
    const endless = response.ok && headers.get("Content-Type") === "application/connect+proto";
    const body = endless ? response.body : response.body?.pipeThrough(limit(MAX_RESPONSE_BYTES));
    return new Response(body, { status: response.status, headers: [...response.headers] });
  }
}

function limit(bytes: number): TransformStream<Uint8Array, Uint8Array> {
  let left = bytes;
  return new TransformStream({
    transform(chunk, out) {
      left -= chunk.length;
      if (left < 0) throw new Error("the gateway's response is too large");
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

/** Which gateway to try first. It stays with one for as long as that one answers. */
export class Rotation {
  readonly gateways: readonly Gateway[];
  #current: number;

  constructor(gateways: readonly Gateway[]) {
    if (gateways.length === 0) throw new TypeError("no gateways: list their URLs in the network file");
    this.gateways = gateways;
    this.#current = Math.floor(Math.random() * gateways.length);
  }

  get current(): Gateway {
    return this.gateways[this.#current] as Gateway;
  }

  /** Returns the gateway after one that failed. Many failures of one gateway move the rotation once. */
  after(failed: Gateway): Gateway {
    const next = (this.gateways.indexOf(failed) + 1) % this.gateways.length;
    if (failed === this.current) this.#current = next;
    return this.gateways[next] as Gateway;
  }
}
