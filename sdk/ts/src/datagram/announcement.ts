import { verify, X509Certificate } from "node:crypto";
import { isIP } from "node:net";
import { type Hash, join } from "../verify/bytes.js";
import { check } from "../verify/errors.js";
import { text } from "./format.js";

/** How long after its announcement a key may be used. */
const KEY_LIFE_MS = 24 * 3_600_000;

/** A date far ahead is refused too, or a stolen TLS key could sign one that is kept after its certificate has expired. */
export const keyInDate = (timeMs: number, nowMs: number) => Math.abs(nowMs - timeMs) < KEY_LIFE_MS;

const KEY_DOMAIN = text(`${" ".repeat(64)}keelstone/datagram1 key\0`);
const FACTS_BYTES = 32 + 8;
const SERVER_AUTH = "1.3.6.1.5.5.7.3.1";

/** A gateway's sealing key, and its clock when it signed that. */
export interface Announcement {
  readonly key: Uint8Array;
  readonly timeMs: number;
}

export function parseAuthorities(pem: string | undefined): X509Certificate[] {
  const blocks = pem?.match(/-----BEGIN CERTIFICATE-----[^-]+-----END CERTIFICATE-----/g) ?? [];
  return blocks.map((block) => new X509Certificate(block));
}

/**
 * Returns what a gateway has announced, or throws. `host` is undefined for a gateway whose URL is plain HTTP on
 * loopback, for which nobody vouches. Node can check a chain only within TLS, so the gateway's certificate must come
 * straight from one of the authorities.
 */
export function verifyAnnouncement(
  bytes: Buffer,
  network: Hash,
  authorities: readonly X509Certificate[],
  host: string | undefined,
  nowMs: number,
): Announcement {
  const [signature, der] = fields(bytes.subarray(FACTS_BYTES));
  check(signature && der, "the announcement has no certificate");
  const certificate = new X509Certificate(der);
  if (host !== undefined) checkCertificate(certificate, authorities, host, nowMs);
  const message = join(KEY_DOMAIN, network, bytes.subarray(0, FACTS_BYTES));
  check(verify("sha256", message, certificate.publicKey, signature), "the gateway did not sign this key");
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

function checkCertificate(own: X509Certificate, authorities: readonly X509Certificate[], host: string, nowMs: number) {
  const inDate = (c: X509Certificate) => Date.parse(c.validFrom) <= nowMs && nowMs <= Date.parse(c.validTo);
  const issued = (ca: X509Certificate) => ca.ca && inDate(ca) && own.checkIssued(ca) && own.verify(ca.publicKey);
  check(authorities.some(issued), "the gateway's certificate is not from the network's ca");
  check(inDate(own), "the gateway's certificate has expired, or is not yet valid");
  // Node's keyUsage lists the extended usages, and is undefined if there are none.
  check(own.keyUsage?.includes(SERVER_AUTH) ?? true, "the gateway's certificate is not a server's");
  const named = isIP(host) ? own.checkIP(host) : own.checkHost(host, { subject: "never" });
  check(named, `the gateway's certificate is not for ${host}`);
}
