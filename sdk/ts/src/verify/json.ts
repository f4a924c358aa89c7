import { check, InvalidError } from "./errors.js";

export const MAX_FILE_BYTES = 8 << 20;

export type Fields = Readonly<Record<string, unknown>>;

/** A file's text, its bytes, or what JSON.parse made of it. */
export type Json = string | Uint8Array | object;

/** Reads one of the two public files, and checks its version. */
export function parseFile(file: Json, what: string): Fields {
  const fields = object(typeof file === "string" || file instanceof Uint8Array ? decode(file, what) : file, what);
  check(fields.version === 1, `${what} must have version 1`);
  return fields;
}

function decode(file: string | Uint8Array, what: string): unknown {
  check(file.length <= MAX_FILE_BYTES, `${what} is over 8 MiB`);
  const text = typeof file === "string" ? file : new TextDecoder(encodingOf(file)).decode(file);
  try {
    return JSON.parse(text.replace(/^\uFEFF/, ""));
  } catch {
    throw new InvalidError(`${what} is not JSON`);
  }
}

/** Some Windows tools save text as UTF-16, with a byte order mark. */
function encodingOf([first, second]: Uint8Array): string {
  if (first === 0xff && second === 0xfe) return "utf-16le";
  return first === 0xfe && second === 0xff ? "utf-16be" : "utf-8";
}

export function object(value: unknown, what: string): Fields {
  check(typeof value === "object" && value !== null && !Array.isArray(value), `${what} must be a JSON object`);
  return value as Fields;
}

/** A list that is absent or null is empty. */
export function list(value: unknown, what: string): unknown[] {
  const items = value ?? [];
  check(Array.isArray(items), `${what} must be a list`);
  return items;
}

export function text(value: unknown, what: string): string {
  check(typeof value === "string", `${what} must be a string`);
  return value;
}

export function whole(value: unknown, what: string): number {
  check(typeof value === "number" && Number.isSafeInteger(value) && value >= 0, `${what} must be a whole number`);
  return value;
}
