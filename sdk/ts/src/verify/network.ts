import { fromHex, type Hash, hashOf, parseHash, toHex, ZERO_HASH } from "./bytes.js";
import { checkCommittee, type Handover, type Header } from "./checkpoint.js";
import { check } from "./errors.js";
import { isUnsigned, type Json, list, object, parseFile, text, whole } from "./json.js";

/** The root of trust. Get it from the operator, not from a gateway. */
export interface Network {
  readonly id: Hash;
  readonly genesis: Header;
  /** The keys of epoch 0, by seat. */
  readonly committee: readonly Hash[];
  readonly handovers: readonly Handover[];
  readonly gateways: readonly string[];
  /** By a gateway's URL, another host:port of it, at which phones ask for turns. */
  readonly waitingRooms?: Readonly<Record<string, string>>;
  /** PEM roots for the gateways' certificates. */
  readonly ca: string | undefined;
  readonly roundMs: number;
}

/** Reads network.json. Its handovers are checked when a Verifier or Client is made. */
export function parseNetwork(file: Json): Network {
  const f = parseFile(file, "the network file");
  const network = {
    id: parseHash(f.id, "the network's id"),
    genesis: header(f.genesis),
    committee: keys(f.committee),
    handovers: list(f.handovers, "handovers").map(handover),
    gateways: list(f.gateways, "gateways").map((url) => text(url, "a gateway")),
    waitingRooms: waitingRooms(f.waiting_rooms ?? {}),
    ca: text(f.ca ?? "", "ca") || undefined,
    roundMs: milliseconds(text(f.round_length, "round_length")),
  };
  const { genesis } = network;
  check(genesis.network === network.id, "the network file's genesis is from another network");
  check(genesis.round === 0 && genesis.epoch === 0, "the network file's genesis is not round 0 of epoch 0");
  const first = genesis.previous === ZERO_HASH && genesis.nextCommittee === ZERO_HASH && genesis.history === hashOf();
  check(first, "the network file's genesis is not a first round");
  checkGenerated(f.generated ?? {});
  return network;
}

function waitingRooms(value: unknown): Record<string, string> {
  const rooms = Object.entries(object(value, "waiting_rooms"));
  return Object.fromEntries(rooms.map(([url, room]) => [url, text(room ?? "", "a waiting room")]));
}

/** Only nodes use this member, but a file that they would refuse is refused here too. */
function checkGenerated(value: unknown): void {
  const { leaves, seed } = object(value, "generated");
  const unset = [leaves, seed].every((number) => Object.is(number ?? 0, 0));
  check(unset || (isUnsigned(leaves) && isUnsigned(seed)), "generated must have whole numbers of leaves and seed");
}

function header(value: unknown): Header {
  const f = object(value, "a header");
  return Object.freeze({
    network: parseHash(f.network, "a header's network"),
    epoch: whole(f.epoch, "a header's epoch"),
    round: whole(f.round, "a header's round"),
    time: whole(f.time_ms === 0 ? 0 : f.time_ms, "a header's time_ms"), // it is signed, so -0 is allowed
    previous: parseHash(f.previous, "a header's previous"),
    root: parseHash(f.root, "a header's root"),
    leaves: whole(f.leaves, "a header's leaves"),
    history: parseHash(f.history, "a header's history"),
    cut: parseHash(f.cut, "a header's cut"),
    nextCommittee: parseHash(f.next_committee, "a header's next_committee"),
  });
}

function keys(value: unknown): Hash[] {
  const committee = list(value, "a committee").map((key) => parseHash(key, "a certifier's key"));
  checkCommittee(committee);
  return committee;
}

function handover(value: unknown): Handover {
  const f = object(value, "a handover");
  const checkpoint = object(f.checkpoint, "a handover's checkpoint");
  const certificate = object(checkpoint.certificate, "a certificate");
  const ballot = object(certificate.ballot, "a ballot");
  const votes = list(certificate.votes, "votes").map((item) => {
    const vote = object(item, "a vote");
    return { seat: whole(vote.signer, "a signer"), signature: toHex(fromHex(vote.signature, "a signature", 64)) };
  });
  const term = BigInt(whole(ballot.term, "a term"));
  const attempt = BigInt(whole(ballot.attempt, "an attempt"));
  return { checkpoint: { header: header(checkpoint.header), term, attempt, votes }, next: keys(f.next) };
}

const MICRO = 1e-3;
const UNITS = { h: 3_600_000, m: 60_000, s: 1000, ms: 1, us: MICRO, "\u00b5s": MICRO, "\u03bcs": MICRO, ns: 1e-6 };

/** Reads a duration as Go writes it, which is from a nanosecond to 2^63 of them. */
function milliseconds(duration: string): number {
  let total = 0;
  const part = /(\d+(?:\.\d*)?|\.\d+)([mun\u00b5\u03bc]?s|m|h)/gy;
  const rest = duration.replace(/^\+/, "").replace(part, (_, amount: string, unit: keyof typeof UNITS) => {
    total += Number(amount) * UNITS[unit];
    return "";
  });
  const inRange = total >= UNITS.ns && total < 2 ** 63 * UNITS.ns;
  check(rest === "" && inRange, 'round_length must be a time such as "1s" or "250ms"');
  return total;
}
