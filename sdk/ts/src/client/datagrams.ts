import { type Datagrams, NeverSentError, type Reply, streamed } from "../carriers/carrier.js";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import { type Carrier, singleCalls } from "./courier.js";
import { SpendRequest } from "./request.js";
import { messageOf } from "./result.js";
import type { Rotation } from "./rotation.js";
import { waryOfStrangers } from "./strangers.js";

/**
 * What carries a single spend or lookup. "auto" sends a sealed datagram where the platform can, and uses HTTPS if
 * datagrams do not get through. It also uses HTTPS for a call made while another is waiting.
 */
export type CallCarrier = "auto" | "datagram" | "https";

/** How long a client keeps to HTTPS once datagrams have failed it. */
const REST_MS = 5 * 60_000;

/** Returns the carrier of a client's single calls. */
export function carrierOfCalls(choice: CallCarrier, datagrams: Datagrams | undefined, rotation: Rotation): Carrier {
  if (choice === "datagram" && !datagrams) throw new TypeError("this platform cannot send datagrams");
  const https = waryOfStrangers(singleCalls, rotation);
  if (choice === "https" || !datagrams) return https;
  let waiting = 0;
  let restUntil = 0;

  const carry: Carrier = async (gateway, request, signal, progress) => {
    if (choice === "auto" && (waiting > 1 || performance.now() < restUntil)) {
      return https(gateway, request, signal, progress);
    }
    const gateways = [gateway, ...rotation.others(gateway)];
    const urls = gateways.map(({ url }) => url);
    const { token = "" } = gateway;
    const untilAccepted = request instanceof SpendRequest && request.untilAccepted;
    const outcome = await datagrams.ask({ urls, token, asked: streamed(request.question), untilAccepted }, signal);
    if (outcome.accepted?.deadline && request instanceof SpendRequest) progress.interim(accepted(outcome.accepted));
    if (outcome.unanswered) request.lost(new Error("a datagram had no answer"));
    if ("reply" in outcome) {
      const from = gateways[urls.indexOf(outcome.from)];
      if (from && from !== gateway) rotation.move(gateway, from);
      return outcome.reply;
    }
    if (choice === "datagram" || signal.aborted) {
      throw new (outcome.unanswered ? Error : NeverSentError)(messageOf(outcome.error));
    }
    restUntil = performance.now() + REST_MS;
    return https(gateway, request, signal, progress);
  };

  return (...call) => {
    waiting++;
    return carry(...call).finally(() => waiting--);
  };
}

function accepted(acceptance: pb.Acceptance): Reply {
  return { outcome: pb.Outcome.ACCEPTED, acceptance, proof: new Uint8Array(), checkpoint: new Uint8Array() };
}
