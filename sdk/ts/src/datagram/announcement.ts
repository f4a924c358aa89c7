import { verify } from "node:crypto";
import { type Hash, join } from "../verify/bytes.js";
import { check } from "../verify/errors.js";
import { type Certificate, parseCertificate } from "./certificate.js";
import { checkChain } from "./chain.js";
import { text } from "./format.js";

/** How long after its announcement a key may be used. */
const KEY_LIFE_MS = 24 * 3_600_000;

/** A date far ahead is refused too, or a stolen TLS key could sign one that is kept after its certificate has expired. */
export const keyInDate = (timeMs: number, nowMs: number) => Math.abs(nowMs - timeMs) < KEY_LIFE_MS;

const KEY_DOMAIN = text(`${" ".repeat(64)}keelstone/datagram1 key\0`);
const FACTS_BYTES = 32 + 8;

/** A gateway's sealing key, and its clock when it signed that. */
export interface Announcement {
  readonly key: Uint8Array;
  readonly timeMs: number;
}

/** A certificate that cannot be read vouches for nobody, and does not spoil the others. */
export function parseAuthorities(pem: string | undefined): Certificate[] {
  const blocks = pem?.matchAll(/-----BEGIN CERTIFICATE-----([^-]+)-----END CERTIFICATE-----/g) ?? [];
  return [...blocks].flatMap(([, base64 = ""]) => {
    try {
      return [parseCertificate(Buffer.from(base64, "base64"))];
    } catch {
      return [];
    }
  });
}

/**
 * Returns what a gateway has announced, or throws. `host` is undefined for a gateway whose URL is plain HTTP on
 * loopback, for which nobody vouches.
 */
export function verifyAnnouncement(
  bytes: Buffer,
  network: Hash,
  authorities: readonly Certificate[],
  host: string | undefined,
  nowMs: number,
): Announcement {
  const [signature, ...chain] = fields(bytes.subarray(FACTS_BYTES));
  const [own, ...intermediates] = chain.map(parseCertificate);
  check(signature && own, "the announcement has no certificate");
  if (host !== undefined) checkChain(own, intermediates, authorities, host, nowMs);
  const message = join(KEY_DOMAIN, network, bytes.subarray(0, FACTS_BYTES));
  check(verify("sha256", message, own.x509.publicKey, signature), "the gateway did not sign this key");
  const timeMs = Number(bytes.readBigInt64BE(32));
  check(keyInDate(timeMs, nowMs), "the gateway's key has expired, or this clock is wrong");
  return { key: Uint8Array.from(bytes.subarray(0, 32)), timeMs };
}

function fields(bytes: Buffer): Buffer[] {
  const found = [];
  for (let rest = bytes; rest.length > 0; ) {
    check(rest.length >= 2 && rest.length >= 2 + rest.readUInt16BE(), "the announcement is cut short");
    const end = 2 + rest.readUInt16BE();
    found.push(rest.subarray(2, end));
    rest = rest.subarray(end);
  }
  return found;
}
