// A final answer leaves out what the phone knows. This puts it back, and verifies nothing.

import { fromBinary } from "@bufbuild/protobuf";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import { type Hash, integer, join, Reader, toHex, ZERO_HASH } from "../verify/bytes.js";
import { type Checkpoint, COMMITTEE_SIZE, encodeCheckpoint } from "../verify/checkpoint.js";
import { check } from "../verify/errors.js";
import { type Spend, stateId } from "../verify/spend.js";

const Form = { wholeProof: 0, withoutLeaf: 1 } as const;

/** `spend` is undefined for a lookup. */
export function parseFinal(bytes: Uint8Array, network: Hash, spend: Spend | undefined): pb.StreamAnswer {
  const [form] = bytes;
  check(form === Form.wholeProof || form === Form.withoutLeaf, "the answer has an unknown form");
  // A copy, as a Buffer's slices share memory.
  const answer = fromBinary(pb.StreamAnswerSchema, Uint8Array.from(bytes.subarray(1)));
  if (form === Form.wholeProof && answer.checkpoint.length === 0) return answer;
  const checkpoint = Reader.whole(answer.checkpoint, "checkpoint", (r) => readShortCheckpoint(r, network));
  answer.checkpoint = encodeCheckpoint(checkpoint);
  if (form === Form.withoutLeaf) {
    check(spend, "a lookup's proof comes without its leaf");
    answer.proof = join(
      answer.proof,
      stateId(spend.owner, spend.source),
      spend.payload,
      integer(checkpoint.header.round, 8),
    );
  }
  return answer;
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
  check(seats < 1 << COMMITTEE_SIZE, "the checkpoint has a vote from an unknown seat");
  const signers = [...Array(COMMITTEE_SIZE).keys()].filter((seat) => seats & (1 << seat));
  const votes = signers.map((seat) => ({ seat, signature: toHex(r.bytes(64)) }));
  const nextCommittee = r.done ? ZERO_HASH : r.hash();
  return { header: { network, ...numbers, ...hashes, nextCommittee }, term, attempt, votes };
}

/** Protobuf's own reader drops the bits beyond 64, where this refuses them. */
function varint(r: Reader): bigint {
  for (let value = 0n, shift = 0n; ; shift += 7n) {
    const byte = r.number(1);
    check(shift < 63n || byte <= 1, "the checkpoint holds a number of over 64 bits");
    value |= BigInt(byte & 0x7f) << shift;
    if (byte < 0x80) return value;
  }
}
