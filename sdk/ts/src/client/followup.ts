import { Code, ConnectError } from "@connectrpc/connect";
import { pause } from "../time.js";

/** Leaves some of a caller's rate for its payments. */
const AGAIN_MS = 500;

/**
 * Makes a call that completes an earlier answer, and repeats it while the caller is over its rate. If both were made
 * again, the first would take each request as it accrued.
 */
export async function followUp<T>(
  signal: AbortSignal,
  call: () => Promise<T>,
  passing: readonly Code[] = [Code.ResourceExhausted],
): Promise<T> {
  for (;;) {
    try {
      return await call();
    } catch (error) {
      if (!passing.includes(ConnectError.from(error).code)) throw error;
      await pause(AGAIN_MS, signal);
      if (signal.aborted) throw error;
    }
  }
}
