import { Code, ConnectError } from "@connectrpc/connect";
import { type Carrier, type Errand, type News, unauthorized } from "./carrier.js";
import type { Gateway } from "./gateway.js";

/** Carries each try as an HTTP request of its own. */
export const calls: Carrier<Gateway> = (gateway, errand) => {
  void gateway.greet().then(errand.report);
  return {
    send() {
      gateway.pulse.watch(errand);
      void call(gateway, errand).then(errand.report);
    },
  };
};

async function call(gateway: Gateway, { question, signal }: Errand): Promise<News> {
  try {
    if (!("spend" in question)) return { kind: "reply", reply: await gateway.rpc.lookup(question, { signal }) };
    const { spend, untilAccepted } = question;
    const request = { ...spend, lastRound: BigInt(spend.lastRound ?? 0), returnAccepted: untilAccepted };
    return { kind: "reply", reply: await gateway.rpc.spend(request, { signal }) };
  } catch (failure) {
    const { code, rawMessage, cause } = ConnectError.from(failure);
    if (code === Code.Unauthenticated) return unauthorized(rawMessage);
    const error = new Error(`no answer from ${gateway.url}: ${rawMessage}`, { cause });
    return { kind: "lost", unsent: gateway.platform.neverSent(cause), error };
  }
}
