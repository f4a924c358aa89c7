// Checks a gateway's certificates as for a TLS server. Node can do that only within a TLS handshake. The rules are
// those of Go's crypto/x509, and test/mutants.test.ts compares the two.

import { isIP } from "node:net";
import { check } from "../verify/errors.js";
import type { Certificate, Names } from "./certificate.js";

/** Bounds the work that a list of certificates can cause. */
const MAX_SIGNATURE_CHECKS = 100;

/** Throws unless `own` is for the host, and leads through some of the intermediates to one of the roots. */
export function checkChain(
  own: Certificate,
  intermediates: readonly Certificate[],
  roots: readonly Certificate[],
  host: string,
  nowMs: number,
): void {
  const usable = ({ x509, unsupported, forServers }: Certificate) =>
    !unsupported && forServers && Date.parse(x509.validFrom) <= nowMs && nowMs <= Date.parse(x509.validTo);
  check(usable(own), "the gateway's certificate is out of date, or is not a server's");
  check(isFor(own, host), `the gateway's certificate is not for ${host}`);

  let checksLeft = MAX_SIGNATURE_CHECKS;
  /** `chain` ends with `child`. */
  function leadsToRoot(child: Certificate, chain: Certificate[]): boolean {
    const issued = (parent: Certificate) =>
      parent.subject.equals(child.issuer) &&
      !chain.includes(parent) &&
      usable(parent) &&
      mayIssue(parent, chain) &&
      checksLeft-- > 0 &&
      !child.weakSignature &&
      child.x509.verify(parent.x509.publicKey);
    return roots.some(issued) || intermediates.some((c) => c.isAuthority && issued(c) && leadsToRoot(c, [...chain, c]));
  }
  const isRoot = roots.some(({ x509 }) => x509.raw.equals(own.x509.raw));
  check(isRoot || leadsToRoot(own, [own]), "the gateway's certificate is not from the network's ca");
}

function isFor({ x509, names }: Certificate, host: string): boolean {
  if (isIP(host)) {
    const asIPv4 = host.replace(/^::ffff:(?=\d+\.)/i, "");
    return x509.checkIP(asIPv4) !== undefined;
  }
  const wanted = host.toLowerCase();
  const plain = wanted.replace(/\.$/, "");
  if (!/^\w[\w-]*(\.\w[\w-]*)*$/.test(plain)) return names.dns.includes(wanted);
  // A wildcard stands for one whole label, and only the first.
  const wildcard = plain.replace(/^[^.]+\./, "*.");
  return names.dns.some((name) => name === wanted || name === plain || name === wildcard);
}

function mayIssue(parent: Certificate, chain: Certificate[]): boolean {
  const { isAuthority = true, maySignCertificates, maxIntermediates, constraints } = parent;
  if (!isAuthority || !maySignCertificates || chain.length - 1 > maxIntermediates) return false;
  return !constraints || chain.every(({ names }) => obeys(names, constraints.permitted, constraints.excluded));
}

/** Every name must be permitted, and not only the one that was asked for. A kind of name with no list is free. */
function obeys({ dns, addresses }: Names, permitted: Names, excluded: Names): boolean {
  const wellFormed = (name: string) => /^([!-\-/-~]+(\.[!-\-/-~]+)*)?$/.test(name);
  const couldBe = (name: string, domain: string) => name.startsWith("*") && parentOf(name) === parentOf(domain);
  const allowedName = (name: string) =>
    wellFormed(name) &&
    (permitted.dns.length === 0 || permitted.dns.some((domain) => inDomain(name, domain))) &&
    !excluded.dns.some((domain) => inDomain(name, domain) || couldBe(name, domain));
  const allowedAddress = (address: Buffer) =>
    (permitted.addresses.length === 0 || permitted.addresses.some((range) => inRange(address, range))) &&
    !excluded.addresses.some((range) => inRange(address, range));
  return dns.every(allowedName) && addresses.every(allowedAddress);
}

const parentOf = (name: string) => name.replace(/^[^.]*/, "");

/** A domain that starts with a dot holds only the names below it. */
function inDomain(name: string, domain: string): boolean {
  return domain === "" || name === domain || name.endsWith(domain.startsWith(".") ? domain : `.${domain}`);
}

function inRange(address: Buffer, range: Buffer): boolean {
  const matches = (byte: number, i: number) =>
    ((byte ^ range.readUInt8(i)) & range.readUInt8(address.length + i)) === 0;
  return range.length === 2 * address.length && address.every(matches);
}
