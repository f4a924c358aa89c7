// The entry point under Node, whose global fetch cannot take a CA and whose version 20 has no WebSocket.

import type { Duplex } from "node:stream";
import { Agent, buildConnector, type Dispatcher, EnvHttpProxyAgent, fetch, Pool, WebSocket } from "undici";
import { Addresses } from "./carriers/addresses.js";
import type { Platform, Socket } from "./carriers/gateway.js";
import { type ClientOptions, Client as WebClient } from "./client/client.js";
import { knocker } from "./datagram/knock.js";
import { datagrams } from "./datagram/phone.js";
import { type ProxySettings, proxyFor } from "./proxy.js";
import type { Network } from "./verify/network.js";

export { replaceFile } from "./files.js";
export { scansInFolder } from "./folder.js";
export * from "./index.js";
export { OwnerKey } from "./nodekey.js";
export { sentInFolder } from "./sent.js";

const CONNECT_TIMEOUT_MS = 3000;

/** A Client that checks the gateways' certificates against the network file's `ca`, if it has one. */
export class Client extends WebClient {
  constructor(network: Network, options: ClientOptions = {}) {
    super(network, {
      ...options,
      platform: options.platform ?? {
        ...nodePlatform(network.ca, proxyFor(options.gateways ?? network.gateways)),
        ...datagramsFor(network, options),
      },
    });
  }
}

/** Datagrams must not go round a proxy, and off loopback a gateway's key can be checked only against the `ca`. */
function datagramsFor(network: Network, { calls, gateways = network.gateways }: ClientOptions): Partial<Platform> {
  const remote = gateways.some((url) => !url.startsWith("http:"));
  const proxied = remote && calls !== "datagram" && proxyFor(gateways);
  if (proxied || (remote && !network.ca)) return {};
  const addresses = new Addresses();
  return { datagrams: datagrams(network, addresses), knocker: knocker(addresses) };
}

function nodePlatform(ca: string | undefined, proxy: ProxySettings | undefined): Platform {
  // Destroying the dispatcher leaves the sockets that are still connecting, so they are kept here until they close.
  // Node 20 would never let go of one that was given a signal.
  const sockets = new Set<Duplex>();
  const closing = new AbortController();
  const noting =
    (connect: buildConnector.connector): buildConnector.connector =>
    (options, done) => {
      const socket = connect(options, done) as unknown as Duplex; // the connector returns it, untyped
      sockets.add(socket.once("close", () => sockets.delete(socket)));
      return socket;
    };
  const tls = { ca, timeout: CONNECT_TIMEOUT_MS };
  const connect = new Addresses().racing(noting(buildConnector(tls)), closing.signal);
  const clientFactory = (url: URL, options: object) =>
    new Pool(url, { connect: noting((options as { connect: buildConnector.connector }).connect) });
  // Plain HTTP is for loopback, which no proxy can reach.
  const dispatcher = proxy
    ? new EnvHttpProxyAgent({ connect, clientFactory, requestTls: tls, httpProxy: "", ...proxy })
    : new Agent({ connect });
  // Failures to connect, TLS handshakes among them. No request was written to such a connection.
  const unconnected = new WeakSet<object>();
  dispatcher.on("connectionError", (_origin, _targets, error) => unconnected.add(error));
  // undici declares its own copies of the web's types, hence the casts.
  const send = (url: string, init: object) => fetch(url, { ...init, dispatcher });
  return {
    fetch: send as unknown as Platform["fetch"],
    openSocket: (url, protocols) => openSocket(url, protocols, dispatcher),
    neverSent: (error) => error instanceof Error && error.cause instanceof Error && unconnected.has(error.cause),
    sendsOnce: true,
    close() {
      void dispatcher.destroy();
      closing.abort();
      for (const socket of sockets) socket.destroy(new Error("the client was closed"));
    },
  };
}

/** A WebSocket that hangs up when closed. undici's waits for the gateway's reply, which would keep Node running for ever. */
function openSocket(url: string, protocols: string[], dispatcher: Dispatcher): Socket {
  let connection: Duplex | undefined;
  const noting = dispatcher.compose((dispatch) => (options, handler) => {
    const upgrade = handler.onRequestUpgrade?.bind(handler);
    handler.onRequestUpgrade = (controller, status, headers, socket) => {
      connection = socket;
      upgrade?.(controller, status, headers, socket);
    };
    return dispatch(options, handler);
  });
  const socket = new WebSocket(url, { protocols, dispatcher: noting });
  const sayGoodbye = socket.close.bind(socket);
  socket.close = () => {
    sayGoodbye();
    connection?.destroy();
  };
  return socket as unknown as Socket;
}
