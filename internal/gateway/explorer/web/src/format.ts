const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compact = new Intl.NumberFormat("en", { notation: "compact", maximumFractionDigits: 1 });

export const count = (n: number) => whole.format(n);
export const brief = (n: number) => compact.format(n);
export const seconds = (ms: number) => `${Number((ms / 1000).toFixed(2))} s`;
/** A wait that is known only to lie between two bounds, of which the second may be 0 for none. */
export function secondsBetween(fromMs: number, toMs: number): string {
  return toMs ? `${fromMs / 1000}–${seconds(toMs)}` : `over ${seconds(fromMs)}`;
}
export const short = (hash: string) => `${hash.slice(0, 8)}…${hash.slice(-4)}`;
export const clock = (ms: number) => new Date(ms).toLocaleTimeString("en-GB");
export const moment = (ms: number) => new Date(ms).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "long" });

/** An error's message as a sentence. One that begins with a URL keeps its case. */
export function sentence(error: unknown): string {
  const text = error instanceof Error ? error.message : String(error);
  return `${text.replace(/^(?!https?:)./, (first) => first.toUpperCase())}.`;
}
