// The entry point under Node, whose global fetch cannot take a CA and whose version 20 has no WebSocket.

import { Agent, buildConnector, EnvHttpProxyAgent, fetch, WebSocket } from "undici";
import { Addresses } from "./carriers/addresses.js";
import type { Platform, Socket } from "./carriers/gateway.js";
import { type ClientOptions, Client as WebClient } from "./client/client.js";
import { datagrams } from "./datagram/phone.js";
import type { Network } from "./verify/network.js";

export { scansInFolder } from "./folder.js";
export * from "./index.js";

const CONNECT_TIMEOUT_MS = 3000;

/** A Client that checks the gateways' certificates against the network file's `ca`, if it has one. */
export class Client extends WebClient {
  constructor(network: Network, options: ClientOptions = {}) {
    super(network, {
      ...options,
      platform: options.platform ?? { ...nodePlatform(network.ca), datagrams: datagramsFor(network, options) },
    });
  }
}

/** Datagrams must not go round a proxy, and off loopback a gateway's key can be checked only against the `ca`. */
function datagramsFor(network: Network, { calls, gateways = network.gateways }: ClientOptions): Platform["datagrams"] {
  const remote = gateways.some((url) => !url.startsWith("http:"));
  const proxied = remote && calls !== "datagram" && proxyIsSet();
  return proxied || (remote && !network.ca) ? undefined : datagrams(network, new Addresses());
}

function proxyIsSet(): boolean {
  return Boolean(process.env.HTTPS_PROXY || process.env.https_proxy);
}

function nodePlatform(ca: string | undefined): Platform {
  const tls = { ca, timeout: CONNECT_TIMEOUT_MS };
  // Plain HTTP is for loopback, which no proxy can reach.
  const dispatcher = proxyIsSet()
    ? new EnvHttpProxyAgent({ connect: tls, requestTls: tls, httpProxy: "" })
    : new Agent({ connect: new Addresses().racing(buildConnector(tls)) });
  // Failures to connect, TLS handshakes among them. No request was written to such a connection.
  const unconnected = new WeakSet<object>();
  dispatcher.on("connectionError", (_origin, _targets, error) => unconnected.add(error));
  // undici declares its own copies of the web's types, hence the casts.
  const send = (url: string, init: object) => fetch(url, { ...init, dispatcher });
  return {
    fetch: send as unknown as Platform["fetch"],
    openSocket: (url, protocols) => new WebSocket(url, { protocols, dispatcher }) as unknown as Socket,
    neverSent: (error) => error instanceof Error && error.cause instanceof Error && unconnected.has(error.cause),
    close: () => void dispatcher.destroy(),
  };
}
