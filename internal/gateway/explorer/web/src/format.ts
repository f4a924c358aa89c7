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
const dated = new Intl.DateTimeFormat("en-GB", { dateStyle: "medium", timeStyle: "long" });
/** The genesis has the time 0, which is no date. A time that no Date can hold is shown as a number. */
export function moment(ms: number): string {
  if (ms === 0) return "the network's start";
  return Number.isNaN(new Date(ms).getTime()) ? `time ${ms}` : dated.format(ms);
}

/** An error's message as a sentence. One that begins with a URL keeps its case. */
export function sentence(error: unknown): string {
  const text = error instanceof Error ? error.message : String(error);
  return `${text.replace(/^(?!https?:)./, (first) => first.toUpperCase())}.`;
}
