// verify/ works offline and imports nothing from client/.

export type { Platform, Socket } from "./carriers/gateway.js";
export { type CallCarrier, Client, type ClientOptions } from "./client/client.js";
export type { RoundStore } from "./client/keeper.js";
export type { CallOptions, LookupOptions, ProveOptions } from "./client/options.js";
export { noteNewKey, type Sent, type SentEntry } from "./client/record.js";
export type {
  Acceptance,
  Accepted,
  Certified,
  Conflict,
  Expired,
  LookupResult,
  Refused,
  SpendResult,
  Unknown,
} from "./client/result.js";
export { AnswerDiffersError, BadAnswerError, ForkError, UnavailableError } from "./client/result.js";
export type { NodeStatus, Problem, Status } from "./client/rounds.js";
export { NotTakenError, type Stream, type StreamOptions, type StreamSpendOptions } from "./client/stream.js";
export { NoTurnError } from "./client/turns.js";
export { type Decision, Gate, type Scans } from "./gate.js";
export type { Refusal } from "./machine/events.js";
export { gateOf, type Phone, Ticket, type TicketKey } from "./ticket.js";
export { type Bundle, encodeBundle, isBundle, MAX_BUNDLE_STATES, verifyBundle } from "./verify/bundle.js";
export { fromHex, type Hash, hashOf, parseHash, toHex } from "./verify/bytes.js";
export { COMMITTEE_SIZE, type Header, QUORUM } from "./verify/checkpoint.js";
export { InvalidError, NeedsRefreshError, StaleError, UnknownEpochError } from "./verify/errors.js";
export { type Finding, type ProofFile, toProofFile, verifyProofFile } from "./verify/file.js";
export type { HistoryStep } from "./verify/history.js";
export { MAX_FILE_BYTES } from "./verify/json.js";
export { OwnerKey, P256OwnerKey, p256Owner, type SignOptions, withP256Signature } from "./verify/keys.js";
export { type Network, parseNetwork } from "./verify/network.js";
export { isUsableOwner } from "./verify/owner.js";
export {
  encodeSpend,
  isDead,
  parseSpend,
  type Spend,
  spendMessage,
  stateId,
  type UnsignedSpend,
  verifySpend,
} from "./verify/spend.js";
export type { Bucket, Leaf, PathStep } from "./verify/state.js";
export { statesNamedIn } from "./verify/subjects.js";
export type { Binding, CertifiedRound, Consistency, Freshness, State, StateProof } from "./verify/verifier.js";
export { Verifier } from "./verify/verifier.js";
