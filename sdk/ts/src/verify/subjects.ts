import { isBundle, unpackBundle } from "./bundle.js";
import { type Hash, parseHash } from "./bytes.js";
import { parseFile } from "./json.js";

/** The IDs of the states that a proof file or bundle names. It verifies nothing: these are only what to look up. */
export function statesNamedIn(bytes: Uint8Array): Hash[] {
  if (isBundle(bytes)) return unpackBundle(bytes).states.map(({ stateId }) => stateId);
  const file = parseFile(bytes, "the proof file");
  return file.kind === "state" ? [parseHash(file.state_id, "the state ID")] : [];
}
