import { utf8ToBytes } from "@noble/hashes/utils.js";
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
  const size = typeof file === "string" && file.length <= MAX_FILE_BYTES ? utf8ToBytes(file).length : file.length;
  check(size <= MAX_FILE_BYTES, `${what} is over 8 MiB`);
  const marked = typeof file === "string" ? file : new TextDecoder(encodingOf(file), { ignoreBOM: true }).decode(file);
  const text = marked.replace(/^\uFEFF/, "");
  try {
    JSON.parse(text);
  } catch {
    throw new InvalidError(`${what} is not JSON`);
  }
  return parseExactly(text, what);
}

/** In valid JSON: a string and the colon that makes it a name, a number, or a bracket. */
const TOKEN = /("[^"\\]*(?:\\.[^"\\]*)*")(\s*:)?|(-?\d[\d.eE+-]*)|[[\]{}]/g;
/** As deep as Go reads. */
const MAX_DEPTH = 10_000;

/**
 * JSON.parse hides two things that other languages' readers do not. It keeps the last of two members with one name,
 * which this refuses. And it reads 1.0 as 1: here a number that is not written as a 64-bit integer becomes one that no
 * check takes.
 */
function parseExactly(json: string, what: string): unknown {
  const enclosing: Set<string>[] = [];
  const exact = json.replace(TOKEN, (token, quoted?: string, colon?: string, number?: string) => {
    if (number) return /^-?\d{1,20}$/.test(number) && BigInt(number) < 2n ** 64n ? number : "0.5";
    if (quoted && colon) {
      const [name, names] = [JSON.parse(quoted), enclosing.at(-1)];
      check(names && !names.has(name), `${what} gives ${quoted.slice(0, 40)} twice`);
      names.add(name);
    }
    if (token === "{" || token === "[") check(enclosing.push(new Set()) <= MAX_DEPTH, `${what} is nested too deeply`);
    if (token === "}" || token === "]") enclosing.pop();
    return token;
  });
  return JSON.parse(exact);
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
  check(isUnsigned(value) && Number.isSafeInteger(value), `${what} must be a whole number`);
  return value;
}

/** It may be too large to be exact. */
export function isUnsigned(value: unknown): value is number {
  return typeof value === "number" && Number.isInteger(value) && value >= 0 && !Object.is(value, -0);
}
