// Reads the parts of an X.509 certificate (RFC 5280) that Node's class does not give.

import { X509Certificate } from "node:crypto";
import { check } from "../verify/errors.js";

/** The names that a certificate is for, or that a constraint lists. A constraint's address is followed by its mask. */
export interface Names {
  readonly dns: string[];
  readonly addresses: Buffer[];
}

export interface Certificate {
  readonly x509: X509Certificate;
  /** Both in DER. */
  readonly issuer: Buffer;
  readonly subject: Buffer;
  readonly weakSignature: boolean;
  /** It has a critical extension, or a constraint, that is not checked here. No chain may hold it. */
  readonly unsupported: boolean;
  /** Whether its basic constraints call it a ca. Undefined in a certificate that is too old to have any. */
  readonly isAuthority: boolean | undefined;
  readonly maxIntermediates: number;
  readonly maySignCertificates: boolean;
  readonly forServers: boolean;
  readonly names: Names;
  readonly constraints: { readonly permitted: Names; readonly excluded: Names } | undefined;
}

const Tag = { boolean: 1, integer: 2, bits: 3, sequence: 0x30, version: 0xa0, extensions: 0xa3 } as const;
const NameTag = { email: 0x81, dns: 0x82, uri: 0x86, address: 0x87 } as const;
const [PERMITTED, EXCLUDED] = [0xa0, 0xa1];

// Object identifiers are kept as the hex of their DER.
const Extension = {
  keyUsage: "551d0f",
  names: "551d11",
  basicConstraints: "551d13",
  nameConstraints: "551d1e",
  usages: "551d25",
} as const;
/** Also revocation lists, policies and the inhibition of any policy, none of which limits a chain by itself. */
const MAY_BE_CRITICAL = [...Object.values(Extension), "551d1f", "551d20", "551d36"];
/** The two key identifiers, and where to find the issuer. RFC 5280 forbids marking these critical. */
const NEVER_CRITICAL = ["551d0e", "551d23", "2b06010505070101"];
/** Policy mappings and policy constraints. */
const POLICY_RULES = ["551d21", "551d24"];
/** A TLS server, and any use. */
const SERVER_USAGES = ["2b06010505070301", "551d2500"];
/** ECDSA, RSA with SHA-256, SHA-384 or SHA-512, RSA-PSS, and Ed25519. */
const STRONG_SIGNATURE = /^(2a8648ce3d04030[234]|2a864886f70d01010[abcd]|2b6570)$/;
const KEY_CERT_SIGN = 0x04;

interface Item {
  readonly tag: number;
  readonly body: Buffer;
}

/** Splits DER into its values. */
function items(der: Buffer = Buffer.alloc(0)): Item[] {
  const found = [];
  for (let rest = der; rest.length > 0; ) {
    const first = rest.readUInt8(1);
    const lengthBytes = first < 0x80 ? 0 : first - 0x80;
    const start = 2 + lengthBytes;
    const end = start + (first < 0x80 ? first : rest.readUIntBE(2, lengthBytes));
    check(end <= rest.length, "a certificate is cut short");
    found.push({ tag: rest.readUInt8(0), body: rest.subarray(start, end) });
    rest = rest.subarray(end);
  }
  return found;
}

/** The contents of the value that der starts with, which must have this tag. */
function contents(der: Buffer, tag: number): Buffer {
  const [item] = items(der);
  check(item?.tag === tag, "a certificate is malformed");
  return item.body;
}

const sequence = (der: Buffer | undefined) => (der ? items(contents(der, Tag.sequence)) : []);
const withTag = (list: Item[], tag: number) => list.filter((item) => item.tag === tag).map((item) => item.body);
const firstAsHex = (der: Buffer | undefined) => items(der)[0]?.body.toString("hex") ?? "";

export function parseCertificate(der: Buffer): Certificate {
  const x509 = new X509Certificate(der);
  check(x509.raw.equals(der), "a certificate is not exactly DER");
  const [signed, algorithm] = sequence(der);
  const fields = items(signed?.body);
  const hasVersion = fields[0]?.tag === Tag.version;
  const [, , issuer, , subject] = fields.slice(hasVersion ? 1 : 0);
  check(issuer && subject, "a certificate is malformed");
  const { values, critical } = readExtensions(withTag(fields, Tag.extensions)[0]);

  const basic = sequence(values.get(Extension.basicConstraints));
  const [pathLength] = withTag(basic, Tag.integer);
  const keyUsage = values.get(Extension.keyUsage);
  const keyUses = keyUsage ? contents(keyUsage, Tag.bits).subarray(1) : Buffer.alloc(0);
  const usages = sequence(values.get(Extension.usages)).map(({ body }) => body.toString("hex"));
  const subtrees = sequence(values.get(Extension.nameConstraints));
  const permitted = constraintsIn(subtrees, PERMITTED);
  const excluded = constraintsIn(subtrees, EXCLUDED);
  const unchecked = ({ tag }: Item) =>
    tag === NameTag.email ||
    tag === NameTag.uri ||
    (tag !== NameTag.dns && tag !== NameTag.address && critical.includes(Extension.nameConstraints));
  return {
    x509,
    issuer: issuer.body,
    subject: subject.body,
    weakSignature: !STRONG_SIGNATURE.test(firstAsHex(algorithm?.body)),
    unsupported:
      critical.some((id) => !MAY_BE_CRITICAL.includes(id)) ||
      POLICY_RULES.some((id) => values.has(id)) ||
      [...permitted, ...excluded].some(unchecked),
    isAuthority: hasVersion ? withTag(basic, Tag.boolean).some(([byte]) => byte) : undefined,
    maxIntermediates: pathLength?.readUIntBE(0, pathLength.length) ?? Infinity,
    maySignCertificates: !keyUses.some(Boolean) || (keyUses.readUInt8(0) & KEY_CERT_SIGN) !== 0,
    forServers: usages.length === 0 || usages.some((usage) => SERVER_USAGES.includes(usage)),
    names: namesIn(sequence(values.get(Extension.names))),
    constraints: subtrees.length > 0 ? { permitted: namesIn(permitted), excluded: namesIn(excluded) } : undefined,
  };
}

function readExtensions(der: Buffer | undefined): { values: Map<string, Buffer>; critical: string[] } {
  const values = new Map<string, Buffer>();
  const critical = [];
  for (const { body } of sequence(der)) {
    const [id, parts] = [firstAsHex(body), items(body)];
    const value = parts.at(-1);
    check(value && !values.has(id), "a certificate has an extension twice");
    values.set(id, value.body);
    if (withTag(parts, Tag.boolean).some(([byte]) => byte)) critical.push(id);
  }
  check(!critical.some((id) => NEVER_CRITICAL.includes(id)), "a certificate is malformed");
  return { values, critical };
}

function constraintsIn(subtrees: Item[], tag: number): Item[] {
  return items(withTag(subtrees, tag)[0]).flatMap(({ body }) => items(body).slice(0, 1));
}

function namesIn(list: Item[]): Names {
  const dns = withTag(list, NameTag.dns).map((name) => name.toString("latin1").toLowerCase());
  return { dns, addresses: withTag(list, NameTag.address) };
}
