import { Domain, type Hash, hashIn, hashOf } from "./bytes.js";
import { type Header, headerHash } from "./checkpoint.js";
import { check } from "./errors.js";

/** One level of the way up the history tree. */
export interface HistoryStep {
  readonly sibling: Hash;
  /** The sibling's side. */
  readonly side: "left" | "right";
}

/** Checks that `later` commits to `earlier`, and to the same rounds before it. */
export function checkDescent(earlier: Header, later: Header, path: readonly Hash[]): HistoryStep[] {
  const earlierHash = headerHash(earlier);
  if (earlierHash === headerHash(later)) {
    check(path.length === 0, "the consistency proof from a round to itself has a path");
    return [];
  }
  check(earlier.round < later.round, "the consistency proof does not lead to a later round");
  const sides = sidesOf(BigInt(earlier.round), BigInt(later.round));
  check(path.length === sides.length, "the consistency proof's path has the wrong length");

  const steps = path.map((sibling, i) => ({ sibling, side: sides[i] ?? "left" }));
  let whole = hashIn(Domain.historyLeaf, earlierHash);
  let before: Hash | undefined;
  for (const { sibling, side } of steps) {
    if (side === "right") {
      whole = hashIn(Domain.historyNode, whole, sibling);
    } else {
      whole = hashIn(Domain.historyNode, sibling, whole);
      before = before ? hashIn(Domain.historyNode, sibling, before) : sibling;
    }
  }
  check(whole === later.history, `round ${later.round} does not descend from this round ${earlier.round}`);
  check((before ?? hashOf()) === earlier.history, "the two rounds disagree about the rounds before them");
  return steps;
}

/** The side of each sibling, leaf first, of an entry in an RFC 6962 tree. Bigints, as shifts on numbers wrap at 32 bits. */
function sidesOf(entry: bigint, size: bigint): HistoryStep["side"][] {
  const sides: HistoryStep["side"][] = [];
  for (let at = entry, last = size - 1n; last > 0n; at >>= 1n, last >>= 1n) {
    if (at & 1n) sides.push("left");
    else if (at !== last) sides.push("right");
  }
  return sides;
}
