// A ticket is checked in by paying it to an account that names a group of gates. Its issuer then signs a pass for that group.

import { ed25519 } from "@noble/curves/ed25519.js";
import { utf8ToBytes } from "@noble/hashes/utils.js";
import { type Hash, join } from "../verify/bytes.js";
import { verifyOwner } from "../verify/spend.js";
import type { Core } from "./core.js";
import { VERSION } from "./encode.js";
import { demand } from "./errors.js";
import { message, parsePayment, readNonce, readSignature, readValue } from "./parse.js";
import { checkLapse, decodeText, domain, type Terms, type Value } from "./terms.js";

/** Admits its bearer once, at the gates of one group. The value is the ticket that was checked in. */
export interface Pass extends Value {
  readonly group: string;
  readonly id: string;
}

/** A gate needs no connection to the network, and holds no secret. */
export interface Gate {
  /** The network's ID. */
  readonly network: Hash;
  readonly issuer: string;
  readonly group: string;
  /** Says whether a ticket is for this event. Another event of the issuer's may have a group of the same name. */
  takes(ticket: Terms): boolean;
  /**
   * Lists a pass as admitted, and says whether it was new. Of all calls for one pass by the group's
   * gates, only one may say so, even after a power cut. A copied pass gets in once for each list.
   */
  add(id: string): Promise<boolean>;
}

export function passRequest({ keys, client }: Core, payment: Uint8Array): Uint8Array<ArrayBuffer> {
  const { bill, deal, paid, spends } = parsePayment(payment);
  const own = spends[paid.length]?.owner === keys.guard(bill.nonce).publicKey;
  demand(own, "foreign", "this wallet did not make that payment of an invoice");
  const signature = ed25519.sign(
    join(domain("request"), client.network.id, deal.payload),
    keys.derive("guard", bill.nonce),
  );
  return join(utf8ToBytes("KSR"), Uint8Array.of(VERSION), signature, payment);
}

/** Checks that an issuer signed a pass, and that it has not lapsed. That does not show that it is unused: see `admit`. */
export function verifyPass(network: Hash, issuer: string, data: Uint8Array): Pass {
  const { signature, ...pass } = message(data, "KSA", (r) => ({
    id: readNonce(r),
    group: decodeText(r.bytes(r.number(1))) ?? "",
    ...readValue(r, issuer),
    signature: readSignature(r),
  }));
  const signed = verifyOwner(issuer, join(domain("pass"), network, data.subarray(0, -64)), join(signature));
  demand(signed, "counterfeit", "the issuer did not sign this pass, or signed it for another network");
  checkLapse(pass);
  return pass;
}

/** Resolves only the first time that the gate's group sees a pass. Then it throws "used". */
export async function admit(gate: Gate, data: Uint8Array): Promise<Pass> {
  if (!gate.takes) throw new TypeError("the gate does not know which tickets are for its event: give it `takes`");
  const pass = verifyPass(gate.network, gate.issuer, data);
  demand(pass.group === gate.group, "foreign", `the pass is for the gates of "${pass.group}"`);
  // A promise must not pass for a yes.
  demand(gate.takes(pass) === true, "foreign", `the pass is for "${pass.text}", on terms that this gate does not take`);
  demand(await gate.add(pass.id), "used", "the pass has been admitted before");
  return pass;
}
