// A gateway that has never spoken has no round trip to judge its silence by, and a new phone meets no other kind. So
// another gateway is the measure. Slow rounds delay no ping, and a slow link delays both, so neither causes a second try.

import type { Gateway } from "../carriers/gateway.js";
import { pause } from "../time.js";
import type { Carrier } from "./courier.js";
import type { Rotation } from "./rotation.js";

const PING_AFTER_MS = 100;
/** How long its ping may take before the next gateway is pinged too. */
const HEAD_START_MS = 400;

/** Has a carrier also call such a gateway silent once the next, which was pinged later, has answered first. */
export function waryOfStrangers(carrier: Carrier, rotation: Rotation): Carrier {
  return (gateway, request, signal, progress) => {
    const [other] = gateway.pulse.heard ? [] : rotation.others(gateway);
    if (other) void outrun(gateway, other, signal).then((silent) => silent && progress.silent());
    return carrier(gateway, request, signal, progress);
  };
}

async function outrun(gateway: Gateway, other: Gateway, signal: AbortSignal): Promise<boolean> {
  const quiet = () => !gateway.pulse.heard && !signal.aborted;
  await pause(PING_AFTER_MS, signal);
  if (!quiet()) return false;
  void gateway.greet();
  await pause(HEAD_START_MS, signal);
  return quiet() && (await other.greet()) && quiet();
}
