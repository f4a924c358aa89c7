import { Stop } from "../stop.js";
import type { CallOptions } from "./options.js";

/** The requests that are under way, so that closing can end them. */
export class Pending {
  readonly #stops = new Set<Stop>();

  get size(): number {
    return this.#stops.size;
  }

  /** Runs `work` with a signal that `abort` aborts too. */
  async run<O extends CallOptions, T>(options: O, work: (options: O) => Promise<T>): Promise<T> {
    const { signal, end } = this.begin(options);
    try {
      return await work({ ...options, signal });
    } finally {
      end();
    }
  }

  /** As run, for work that is not one promise. The caller must call `end`. */
  begin({ signal }: CallOptions): { signal: AbortSignal; end(): void } {
    const stop = new Stop(signal);
    this.#stops.add(stop);
    return {
      signal: stop.signal,
      end: () => {
        stop.release();
        this.#stops.delete(stop);
      },
    };
  }

  abort(reason: Error): void {
    for (const stop of this.#stops) stop.abort(reason);
  }
}
