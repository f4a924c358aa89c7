/** A proof, certificate, spend or file is malformed or false. */
export class InvalidError extends Error {
  override name = "InvalidError";
}

/** "Unspent" is older than the caller allows, or a gateway answered from a finished epoch. Ask again. */
export class StaleError extends Error {
  override name = "StaleError";
}

/** A proof is well formed, but rests on retired keys. It is shown neither true nor false: `client.refresh` finds out. */
export class NeedsRefreshError extends Error {
  override name = "NeedsRefreshError";
}

/** A checkpoint is from a committee that the verifier has not learned. Give it the handovers. */
export class UnknownEpochError extends InvalidError {
  override name = "UnknownEpochError";
}

export function check(condition: unknown, problem: string): asserts condition {
  if (!condition) throw new InvalidError(problem);
}
