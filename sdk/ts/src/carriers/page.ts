// A browser's fetch may send a request twice unseen, stays on a dead connection for 20 s, and without TLS makes
// only six calls at once. A WebSocket does none of that, but some networks block it, and a caller may have few.

import { Stop } from "../stop.js";
import { pause } from "../time.js";
import type { Carrier, Channel, Errand, News } from "./carrier.js";
import type { Gateway } from "./gateway.js";
import { Link } from "./link.js";

/** How long a WebSocket may take to open before fetch is tried beside it. */
const HEAD_START_MS = 2000;
/** An idle WebSocket outlasts the usual pause before a retry, as opening one counts against the caller's rate. */
const LINGER_MS = 1300;

/** How long spends go by fetch after a WebSocket has failed one. Some networks let it open, and pass nothing on it. */
const AVOID_MS = 30_000;

/**
 * Carries a page's spends by a WebSocket where one works, and its lookups by one too if `fetches` fall silent.
 * Spends take none while the client is `streaming`, as its token may have no stream to spare.
 */
export function pageCalls(fetches: Carrier<Gateway>, streaming: () => boolean): Carrier<Gateway> {
  const sockets = briefSockets();
  let avoidUntil = 0;
  const watched: Carrier<Gateway> = (gateway, errand) => {
    let opened = false;
    const report = (news: News) => {
      opened ||= news.kind === "ready";
      if (opened && (news.kind === "silent" || news.kind === "lost")) avoidUntil = performance.now() + AVOID_MS;
      if (news.kind === "reply") avoidUntil = 0;
      errand.report(news);
    };
    return sockets(gateway, { ...errand, report });
  };
  return (gateway, errand) => {
    if (!("spend" in errand.question)) return lookUp(gateway, errand, sockets, fetches);
    if (streaming() || performance.now() < avoidUntil) return fetches(gateway, errand);
    return spend(gateway, errand, watched, fetches);
  };
}

/** The tries at one gateway share a WebSocket, which closes soon after the last. */
function briefSockets(): Carrier<Gateway> {
  const links = new Map<Gateway, Link>();
  let wantedUntil = 0;
  return (gateway, errand) => {
    errand.signal.addEventListener("abort", () => (wantedUntil = performance.now() + LINGER_MS));
    const kept = links.get(gateway);
    if (kept && !kept.closed && kept.token === gateway.token) return kept.open(errand);
    try {
      const wanted = () => links.get(gateway) === link && performance.now() < wantedUntil;
      const link: Link = new Link(gateway, wanted, () => {});
      links.set(gateway, link);
      return link.open(errand);
    } catch (error) {
      // A browser throws at once for a WebSocket that the page may not open.
      queueMicrotask(() => errand.report({ kind: "lost", unsent: true, error }));
      return { send() {} };
    }
  };
}

/** The first way to be ready carries the try, so the spend leaves by only one. */
function spend(gateway: Gateway, errand: Errand, sockets: Carrier<Gateway>, fetches: Carrier<Gateway>): Channel {
  const [socketWay, headStart] = [new Stop(errand.signal), new Stop(errand.signal)];
  let chosen: Channel | undefined;
  const open = (carrier: Carrier<Gateway>, signal: AbortSignal) => {
    const report = (news: News) => {
      if (!chosen && carrier === sockets && news.kind === "lost") return headStart.abort("ended");
      chosen ??= channel;
      if (chosen !== channel) return;
      if (carrier === fetches) socketWay.abort("ended");
      errand.report(news);
    };
    const channel = carrier(gateway, { ...errand, signal, report });
  };
  open(sockets, socketWay.signal);
  void pause(HEAD_START_MS, headStart.signal).then(() => {
    if (!chosen && !errand.signal.aborted) open(fetches, errand.signal);
  });
  return {
    send: () => chosen?.send(),
    get maySendTwice() {
      return chosen?.maySendTwice;
    },
  };
}

/** A lookup does no harm twice, so either way may answer it. */
function lookUp(gateway: Gateway, errand: Errand, sockets: Carrier<Gateway>, fetches: Carrier<Gateway>): Channel {
  let second: Channel | undefined;
  const fromSocket = (news: News) => {
    if (news.kind === "ready" && !errand.signal.aborted) second?.send();
    if (news.kind === "reply") errand.report(news);
  };
  const fromFetch = (news: News) => {
    if (news.kind === "silent") second ??= sockets(gateway, { ...errand, report: fromSocket });
    errand.report(news);
  };
  return fetches(gateway, { ...errand, report: fromFetch });
}
