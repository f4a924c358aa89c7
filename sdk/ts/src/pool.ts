import { throwIfAborted } from "./stop.js";

/** Maps a list, with at most `width` calls under way. After a failure it starts no more, and throws once the rest end. */
export async function mapPooled<T, R>(
  items: readonly T[],
  width: number,
  work: (item: T) => Promise<R>,
  signal?: AbortSignal,
): Promise<R[]> {
  const [results, failures, queue] = [new Array<R>(items.length), [] as unknown[], items.entries()];
  const worker = async () => {
    for (const [i, item] of queue) {
      throwIfAborted(signal);
      results[i] = await work(item);
      if (failures.length > 0) return;
    }
  };
  const length = Math.min(width, items.length);
  await Promise.all(Array.from({ length }, () => worker().catch((error) => failures.push(error))));
  if (failures.length > 0) throw failures[0];
  return results;
}
