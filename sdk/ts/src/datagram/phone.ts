import { randomBytes } from "node:crypto";
import { createSocket, type Socket } from "node:dgram";
import { isIPv6 } from "node:net";
import { create, fromBinary, toBinary } from "@bufbuild/protobuf";
import type { Addresses } from "../carriers/addresses.js";
import {
  type Carrier,
  type Channel,
  type Destination,
  type Errand,
  type News,
  refused,
  streamed,
} from "../carriers/carrier.js";
import * as pb from "../generated/keelstone/v1/keelstone_pb.js";
import type { Network } from "../verify/network.js";
import { type Announcement, keyInDate, parseAuthorities, verifyAnnouncement } from "./announcement.js";
import type { Certificate } from "./certificate.js";
import { parseFinal } from "./final.js";
import * as format from "./format.js";

const BUSY = refused(pb.Refusal.OVERLOADED, "the gateway is overloaded; try another, or try again shortly", 1000, true);

interface KeptKey extends Announcement {
  /** On the monotonic clock. */
  readonly heardAt: number;
  readonly roundTripMs: number;
  /** Each of a gateway's addresses may be a machine with a key of its own. */
  readonly address: string;
}

/** What a phone's tries share. A kept key saves the next request a round trip. */
interface Phone {
  readonly network: Network;
  readonly addresses: Addresses;
  readonly kept: Map<string, KeptKey>;
  authorities?: Certificate[];
}

/** Carries each try as sealed datagrams. */
export function datagrams(network: Network, addresses: Addresses): Carrier<Destination> {
  const phone: Phone = { network, addresses, kept: new Map() };
  return (gateway, errand) => new Leg(phone, gateway, errand);
}

export function endpointOf({ hostname, port, protocol }: URL): { host: string; port: number } {
  return { host: hostname.replace(/^\[|\]$/g, ""), port: Number(port || (protocol === "https:" ? 443 : 80)) };
}

/** One try, over a socket of its own. */
class Leg implements Channel {
  readonly #phone: Phone;
  readonly #gateway: Destination;
  readonly #errand: Errand;
  readonly #url: URL;
  readonly #id = randomBytes(format.ID_BYTES);
  #socket: Socket | undefined;
  #address = "";
  /** The hello, and later the request. */
  #datagram: Uint8Array | undefined;
  #sentAt = 0;
  #cookie: Uint8Array = new Uint8Array();
  #pieces = new format.Pieces();
  /** Set once the try is ready. */
  #sealingKey: KeptKey | undefined;
  /** Set once the request has left. */
  #answerKey: Uint8Array | undefined;
  /** It asks for no notice, and has had no reminder. */
  #quiet = false;

  constructor(phone: Phone, gateway: Destination, errand: Errand) {
    this.#phone = phone;
    this.#gateway = gateway;
    this.#errand = errand;
    this.#url = new URL(gateway.url);
    this.#open().catch(this.#fail);
  }

  get awaitsKey(): boolean {
    return this.#datagram !== undefined && !this.#sealingKey;
  }

  get #host(): string {
    return endpointOf(this.#url).host;
  }

  readonly #fail = (error: unknown) => {
    if (this.#errand.signal.aborted) return; // a closed try says nothing against a key that another has fetched
    this.#phone.kept.delete(this.#gateway.url);
    this.#errand.report({ kind: "lost", unsent: !this.#answerKey, error });
  };

  async #open(): Promise<void> {
    const { signal, turn, mayUseKeptKey, report } = this.#errand;
    const found = mayUseKeptKey ? this.#phone.kept.get(this.#gateway.url) : undefined;
    const kept = found && keyInDate(found.timeMs, Date.now()) ? found : undefined;
    const addresses = kept ? [kept.address] : await this.#phone.addresses.of(this.#host);
    this.#address = addresses[turn % addresses.length] ?? "";
    signal.throwIfAborted();
    const socket = createSocket({ type: isIPv6(this.#address) ? "udp6" : "udp4", signal });
    socket.on("error", this.#fail).on("message", (datagram) => this.#receive(datagram));
    await new Promise((resolve) => socket.once("connect", resolve).connect(endpointOf(this.#url).port, this.#address));
    this.#socket = socket;
    this.#sealingKey = kept;
    if (kept) return report({ kind: "ready", roundTripMs: kept.roundTripMs });
    const { awaitsKey } = this.#errand;
    const ownAuthority = Boolean(this.#phone.network.ca) || this.#url.protocol === "http:";
    this.#datagram = awaitsKey ? format.bareHello(this.#id) : format.hello(this.#id, ownAuthority);
    this.repeat();
  }

  send(): void {
    this.#datagram = undefined;
    this.#pieces = new format.Pieces();
    if (this.#sealingKey) this.#seal(this.#sealingKey).catch(this.#fail);
  }

  async #seal({ key, timeMs, heardAt }: KeptKey): Promise<void> {
    const { question } = this.#errand;
    const unlessQuiet = "spend" in question && question.untilAccepted ? format.PROMPT_TAG : 0n;
    const fields = { ...streamed(this.#errand), tag: this.#quiet ? format.QUIET_TAG : unlessQuiet };
    const asked = toBinary(pb.StreamRequestSchema, create(pb.StreamRequestSchema, fields));
    const stampMs = timeMs + Math.floor(performance.now() - heardAt);
    const plaintext = format.contents(stampMs, this.#gateway.token ?? "", asked, this.#cookie.length > 0);
    const sealed = await format.sealRequest(this.#phone.network.id, key, this.#id, plaintext);
    this.#datagram = sealed.datagram;
    this.#answerKey = sealed.secret;
    this.repeat();
  }

  repeat(): void {
    if (!this.#datagram || this.#errand.signal.aborted) return;
    format.setCookie(this.#datagram, this.#cookie.length > 0 ? this.#cookie : (this.#errand.ticket ?? this.#cookie));
    this.#sentAt = performance.now();
    this.#socket?.send(this.#datagram, () => {}); // one that cannot be sent is as good as lost
  }

  #receive(datagram: Buffer): void {
    const message = format.parseMessage(datagram);
    if (!message?.id.equals(this.#id)) return;
    let news: News | undefined;
    try {
      news = this.#read(message, datagram);
    } catch {
      // Anyone can send a datagram, so one that is false shows only that datagrams get through.
    }
    this.#errand.report(news ?? { kind: "heard" });
  }

  #read(message: format.Message, datagram: Buffer): News | undefined {
    const ready = this.#sealingKey !== undefined;
    switch (message.kind) {
      case format.Kind.retry:
        this.#cookie = message.cookie;
        return { kind: "cookie" };
      case format.Kind.reminder:
        if (!this.#quiet) return undefined;
        this.#quiet = false;
        return { kind: "cookie" };
      case format.Kind.key:
        return ready ? undefined : this.#readKey(message);
      case format.Kind.busy: // which is not sealed, and so speaks for no request that has left
        return ready
          ? undefined
          : { ...BUSY, httpsRoom: message.cookie[0] === 1, lineMs: message.cookie.readUInt32BE(1) };
      case format.Kind.stale:
        this.#phone.kept.delete(this.#gateway.url);
        return { kind: "stale" };
      case format.Kind.answer:
        return this.#answerKey && this.#readPart(format.parsePart(format.openAnswer(this.#answerKey, datagram)));
      default:
        return undefined;
    }
  }

  #readKey(message: format.Message): News | undefined {
    const heardAt = performance.now();
    const whole = this.#pieces.add(format.parsePart(message.body.subarray(2)));
    if (!whole) return undefined;
    const phone = this.#phone;
    phone.authorities ??= parseAuthorities(phone.network.ca);
    const name = this.#url.protocol === "https:" ? this.#host : undefined;
    try {
      const announced = verifyAnnouncement(whole, phone.network.id, phone.authorities, name, Date.now());
      this.#sealingKey = { ...announced, heardAt, roundTripMs: heardAt - this.#sentAt, address: this.#address };
    } catch (error) {
      return { kind: "lost", unsent: true, error };
    }
    this.#cookie = message.cookie;
    phone.kept.set(this.#gateway.url, this.#sealingKey);
    phone.addresses.noteAnswer(this.#host, this.#address);
    const [{ roundTripMs }, { question }, expectMs] = [this.#sealingKey, this.#errand, message.body.readUInt16BE()];
    const awaitsProof = "spend" in question && !question.untilAccepted;
    this.#quiet = awaitsProof && expectMs > 0 && roundTripMs <= format.QUIET_ROUND_TRIP_MS;
    return { kind: "key", roundTripMs, expectMs: this.#quiet ? expectMs : 0 };
  }

  #readPart(part: format.Part): News {
    if (part.count === 0) {
      const acceptance = fromBinary(pb.AcceptanceSchema, part.piece.subarray(2));
      return { kind: "notice", expectMs: part.piece.readUInt16BE(), acceptance };
    }
    const whole = this.#pieces.add(part);
    if (!whole) return { kind: "part" };
    const { question } = this.#errand;
    const spend = "spend" in question ? question.spend : undefined;
    const reply = parseFinal(whole, this.#phone.network.id, spend);
    // It has had no Busy to tell it of the line, and a knock costs little.
    return { kind: "reply", reply, lineMs: reply.failure?.gatewayBusy ? 1 : 0 };
  }
}
