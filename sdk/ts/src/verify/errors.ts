/** A proof, certificate, spend or file is malformed or false. */
export class InvalidError extends Error {
  override name = "InvalidError";
}

/** A true proof of "unspent" is older than the caller allows. Ask again. */
export class StaleError extends Error {
  override name = "StaleError";
}

/** A checkpoint is from a committee that the verifier has not learned. Give it the handovers. */
export class UnknownEpochError extends InvalidError {
  override name = "UnknownEpochError";
}

export function check(condition: unknown, problem: string): asserts condition {
  if (!condition) throw new InvalidError(problem);
}
