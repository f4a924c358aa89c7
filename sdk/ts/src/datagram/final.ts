// A final answer leaves out what the phone knows. This puts it back, and verifies nothing.

import { create, fromBinary } from "@bufbuild/protobuf";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import { type Hash, integer, join, Reader, toHex, ZERO_HASH } from "../verify/bytes.js";
import { type Checkpoint, COMMITTEE_SIZE, encodeCheckpoint, HELD_HASH_BYTES } from "../verify/checkpoint.js";
import { check } from "../verify/errors.js";
import { type Spend, stateId } from "../verify/spend.js";

const Form = { anyAnswer: 0, justCertified: 1, justCertifiedLinked: 2 } as const;
/** The bit of the seats that no seat has. It says that the next committee follows. */
const HANDS_OVER = 1 << COMMITTEE_SIZE;

/** `spend` is undefined for a lookup. */
export function parseFinal(bytes: Uint8Array, network: Hash, spend: Spend | undefined): pb.StreamAnswer {
  const [form] = bytes;
  const body = Uint8Array.from(bytes.subarray(1)); // a copy, as a Buffer's slices share memory
  if (form === Form.justCertified || form === Form.justCertifiedLinked) {
    check(spend, "a lookup's proof comes without its leaf");
    return Reader.whole(body, "answer", (r) => readJustCertified(r, form, network, spend));
  }
  check(form === Form.anyAnswer, "the answer has an unknown form");
  const answer = fromBinary(pb.StreamAnswerSchema, body);
  if (answer.checkpoint.length === 0) return answer;
  answer.checkpoint = encodeCheckpoint(
    Reader.whole(answer.checkpoint, "checkpoint", (r) => readShortCheckpoint(r, network)),
  );
  return answer;
}

function readJustCertified(r: Reader, form: number, network: Hash, spend: Spend): pb.StreamAnswer {
  const heldHash = r.bytes(form === Form.justCertifiedLinked ? HELD_HASH_BYTES : 0);
  const checkpoint = readShortCheckpoint(r, network);
  const { round } = checkpoint.header;
  const [shard, term, index, deadline] = [varint(r), varint(r), varint(r), varint(r) + BigInt(round)];
  check(shard < 2 ** 16 && deadline < 2 ** 64, "the acceptance is out of range");
  return create(pb.StreamAnswerSchema, {
    outcome: pb.Outcome.CERTIFIED,
    acceptance: { shard: Number(shard), term, index, deadline },
    checkpoint: encodeCheckpoint(checkpoint),
    heldHash,
    proof: join(r.bytes(r.left), stateId(spend.owner, spend.source), spend.payload, integer(round, 8)),
  });
}

function readShortCheckpoint(r: Reader, network: Hash): Checkpoint {
  const [epoch, round, time, leaves] = [varint(r), varint(r), varint(r), varint(r)];
  const [term, attempt] = [varint(r), varint(r)];
  const numbers = {
    epoch: Number(epoch),
    round: Number(round),
    time: Number(BigInt.asIntN(64, time)),
    leaves: Number(leaves),
  };
  check(epoch < 2 ** 32 && Object.values(numbers).every(Number.isSafeInteger), "the checkpoint is out of range");
  const hashes = { previous: r.hash(), root: r.hash(), history: r.hash(), cut: r.hash() };
  const seats = r.number(1);
  const signers = [...Array(COMMITTEE_SIZE).keys()].filter((seat) => seats & (1 << seat));
  const votes = signers.map((seat) => ({ seat, signature: toHex(r.bytes(64)) }));
  const nextCommittee = seats & HANDS_OVER ? r.hash() : ZERO_HASH;
  return { header: { network, ...numbers, ...hashes, nextCommittee }, term, attempt, votes };
}

/** Protobuf's own reader drops the bits beyond 64, where this refuses them. */
function varint(r: Reader): bigint {
  for (let value = 0n, shift = 0n; ; shift += 7n) {
    const byte = r.number(1);
    check(shift < 63n || byte <= 1, "the answer holds a number of over 64 bits");
    value |= BigInt(byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
}
