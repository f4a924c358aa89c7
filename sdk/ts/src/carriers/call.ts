import { Code, ConnectError } from "@connectrpc/connect";
import { NeverSentError, type Question, type Reply, unauthorized } from "./carrier.js";
import type { Gateway } from "./gateway.js";

/** Carries a question as an HTTP request of its own. */
export async function call(gateway: Gateway, question: Question, signal: AbortSignal): Promise<Reply> {
  try {
    if (!("spend" in question)) return await gateway.rpc.lookup(question, { signal });
    const { spend, untilAccepted } = question;
    const lastRound = BigInt(spend.lastRound ?? 0);
    return await gateway.rpc.spend({ ...spend, lastRound, returnAccepted: untilAccepted }, { signal });
  } catch (error) {
    const { code, rawMessage, cause } = ConnectError.from(error);
    if (code === Code.Unauthenticated) return unauthorized(rawMessage);
    if (gateway.platform.neverSent(cause)) throw new NeverSentError(`cannot connect to ${gateway.url}`, { cause });
    throw new Error(`no answer from ${gateway.url}: ${rawMessage}`, { cause });
  }
}
