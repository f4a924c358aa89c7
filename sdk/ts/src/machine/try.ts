// A request makes tries. A try goes to one gateway by one carrier. It is first opened, which is a Hello or a handshake
// and gives nothing away, and only then is the request sent. So tries can race to open, and a request still leaves once.

import type { CarrierName } from "./events.js";

export interface Try {
  readonly number: number;
  readonly carrier: CarrierName;
  readonly gateway: number;
  /** The budget paid for it, because another's answer was overdue. */
  readonly extra: boolean;
  readonly openedAt: number;
  /** The request has not left; it has, and the gateway is relied on; it has, and the gateway is only listened to. */
  stage: "opening" | "active" | "silent" | "closed";
  /** It has been asked again after another's refusal. */
  lastCall?: boolean;
  /** It showed life but gave no answer within its limit, so only an answer counts now. */
  outstayed?: boolean;
  /** It brought the first acceptance. */
  accepting?: boolean;
  /** It is known what became of the spend that it sent: it was accepted, answered or refused, or never left. */
  accounted?: boolean;
  /** It is listened to with no limit. */
  kept?: boolean;
  noticed?: boolean;
  /** Only its Key has told it when its answer is due. */
  quiet?: boolean;
  sentAt: number;
  repeatAt: number;
  limitAt: number;
  roundTripMs: number;
  /** Counts of datagrams sent since a reply, of Retries obeyed, and of parts that came without the rest. */
  unanswered: number;
  cookies: number;
  parts: number;
}
