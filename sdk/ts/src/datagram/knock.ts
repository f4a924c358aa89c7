import { createSocket } from "node:dgram";
import { isIPv6 } from "node:net";
import type { Addresses } from "../carriers/addresses.js";
import { type Knocker, parseTurn, type Summons } from "../carriers/knock.js";
import { unlessAborted } from "../time.js";
import { endpointOf } from "./phone.js";

/** Sends each Knock from a socket of its own, which closes with its signal. */
export function knocker(addresses: Addresses): Knocker {
  let unanswered = 0; // so that a silent address is passed over
  return async (url, room, knock, signal) => {
    const { host, port } = endpointOf(new URL(room ? `https://${room}` : url));
    const found = await unlessAborted(addresses.of(host), signal);
    const address = found[unanswered++ % found.length] ?? "";
    const socket = createSocket({ type: isIPv6(address) ? "udp6" : "udp4", signal });
    const reply = new Promise<Summons>((resolve, reject) => {
      socket.on("error", reject).on("message", (datagram) => {
        const summons = parseTurn(datagram, knock);
        if (summons) resolve(summons);
      });
      // One that cannot be sent is as good as lost.
      socket.once("connect", () => socket.send(knock, () => {})).connect(port, address);
    });
    const summons = await unlessAborted(reply, signal);
    unanswered = 0;
    addresses.noteAnswer(host, address);
    return summons;
  };
}
