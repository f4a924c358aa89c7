import { Code, ConnectError } from "@connectrpc/connect";
import { Outcome } from "../generated/keelstone/v1/keelstone_pb.js";
import { pause, within } from "../time.js";
import { toHex } from "../verify/bytes.js";
import { stateId } from "../verify/spend.js";
import { type Carrier, type Errand, type News, unauthorized } from "./carrier.js";
import type { Gateway } from "./gateway.js";

/** How long a spend's own answer may come after a lookup that shows it to have ended. */
const OVERTAKEN_BY_MS = 500;

/** Carries each try as an HTTP request of its own. */
export function calls(roundMs: number): Carrier<Gateway> {
  return (gateway, errand) => {
    void gateway.greet().then(errand.report);
    return {
      maySendTwice: gateway.platform.sendsOnce !== true,
      send() {
        gateway.pulse.watch(errand);
        void call(gateway, errand).then(errand.report);
        void checkOn(gateway, errand, 3 * roundMs + 1500);
      },
    };
  };
}

/**
 * A probe goes by another connection than a call, so it cannot show that a NAT has forgotten the call's. So a call that
 * is long overdue has its state looked up. That gives the answer, or shows that no spend is waiting.
 */
async function checkOn(gateway: Gateway, errand: Errand, everyMs: number): Promise<void> {
  const { question, signal, report } = errand;
  for (await pause(everyMs, signal); !signal.aborted; await pause(everyMs, signal)) {
    const lookup =
      "spend" in question ? { stateId: stateId(question.spend.owner, question.spend.source), minRound: 0n } : question;
    const news = await within(everyMs, signal, (signal) => call(gateway, { ...errand, question: lookup, signal }));
    if (news.kind !== "reply" || news.reply.failure) continue;
    if (lookup === question || news.reply.outcome === Outcome.SPENT) return report(news);
    if (news.reply.pending) continue;
    await pause(OVERTAKEN_BY_MS, signal);
    return report({ kind: "lost", unsent: false, error: new Error(`no answer from ${gateway.url}`) });
  }
}

async function call(gateway: Gateway, errand: Errand): Promise<News> {
  const [{ question, signal }, heldRound] = [errand, errand.heldRound()];
  try {
    if (!("spend" in question)) {
      const request = { ...question, heldRound, nonce: question.nonce && toHex(question.nonce()) };
      return { kind: "reply", reply: await gateway.rpc.lookup(request, { signal }) };
    }
    const { spend, untilAccepted } = question;
    const request = { ...spend, heldRound, lastRound: BigInt(spend.lastRound ?? 0), returnAccepted: untilAccepted };
    return { kind: "reply", reply: await gateway.rpc.spend(request, { signal }) };
  } catch (failure) {
    const { code, rawMessage, cause } = ConnectError.from(failure);
    if (code === Code.Unauthenticated) return unauthorized(rawMessage);
    const error = new Error(`no answer from ${gateway.url}: ${rawMessage}`, { cause });
    return { kind: "lost", unsent: gateway.platform.neverSent(cause), error };
  }
}
