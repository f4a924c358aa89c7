import assert from "node:assert/strict";
import { createSocket, type Socket } from "node:dgram";
import { EventEmitter, on, once } from "node:events";
import { connect, createServer } from "node:net";
import { after, before, type TestContext, test } from "node:test";
import { create, toBinary } from "@bufbuild/protobuf";
import { Addresses } from "../src/carriers/addresses.js";
import type { News } from "../src/carriers/carrier.js";
import { webPlatform } from "../src/carriers/gateway.js";
import { parseAuthorities, verifyAnnouncement } from "../src/datagram/announcement.js";
import { parseFinal } from "../src/datagram/final.js";
import { contents, Kind, openAnswer, parseMessage, parsePart, sealRequest, suite } from "../src/datagram/format.js";
import { datagrams } from "../src/datagram/phone.js";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import { Client, type ClientOptions, fromHex, hashOf, toHex } from "../src/node.js";
import { parseSpend } from "../src/verify/spend.js";
import { sleep } from "./clock.js";
import { LocalNetwork, listenTwice } from "./network.js";
import { network, read } from "./vectors.js";

const file = JSON.parse(read("datagram"));
const bytes = (hex: string) => Buffer.from(hex, "hex");

test("the vectors' announcements", () => {
  for (const c of file.announcements) {
    const verify = () =>
      verifyAnnouncement(bytes(c.announcement), network.id, parseAuthorities(file.ca), c.host, c.now_ms);
    if (c.valid) assert.deepEqual(verify(), { key: fromHex(c.key), timeMs: c.time_ms }, c.name);
    else assert.throws(verify, c.name);
  }
});

test("the vectors' request, and its answers", async () => {
  const r = file.request;
  const asked = toBinary(pb.StreamRequestSchema, create(pb.StreamRequestSchema, { spend: fromHex(r.spend) }));
  const plaintext = contents(r.stamp_ms, r.token, asked, false);
  assert.equal(toHex(plaintext), r.plaintext);
  const sent = fromHex(r.datagram);
  const oneTime = {
    privateKey: await suite.kem.deserializePrivateKey(fromHex(r.one_time_private_key)),
    publicKey: await suite.kem.deserializePublicKey(sent.slice(30, 62)),
  };
  const sealed = await sealRequest(network.id, fromHex(r.gateway_public_key), sent.slice(2, 10), plaintext, oneTime);
  assert.equal(toHex(sealed.datagram), r.datagram);
  assert.equal(toHex(sealed.secret), r.secret);

  for (const c of file.answers) {
    const open = () => {
      assert(parseMessage(bytes(c.datagram)));
      const { index, count, piece } = parsePart(openAnswer(sealed.secret, bytes(c.datagram)));
      return toHex(Uint8Array.of(index, count, ...piece));
    };
    if (c.valid) assert.equal(open(), c.part, c.name);
    else assert.throws(open, c.name);
  }
});

test("the vectors' final answers", () => {
  const spend = parseSpend(fromHex(file.request.spend));
  for (const c of file.finals) {
    const parse = () => {
      const { checkpoint, proof, acceptance, heldHash } = parseFinal(bytes(c.final), network.id, spend);
      const place = toBinary(pb.AcceptanceSchema, create(pb.AcceptanceSchema, acceptance));
      return [checkpoint, proof, place, heldHash].map(toHex);
    };
    if (c.valid) assert.deepEqual(parse(), [c.checkpoint, c.proof, c.acceptance ?? "", c.held_hash ?? ""], c.name);
    else assert.throws(parse, c.name);
  }
  assert.throws(() => parseFinal(bytes(file.finals[0].final), network.id, undefined), /without its leaf/);
});

let local: LocalNetwork;
before(async () => {
  local = await LocalNetwork.start("--round", "250ms", "--replicas", "1", "--gateways", "2");
});
after(() => local.stop());

/** Stands in front of a gateway. It passes on every connection, and each datagram that `passes`. */
async function relay(
  t: TestContext,
  gateway: number,
  passes: (kind: number, size: number, datagram: Buffer) => boolean = () => true,
  { network } = local,
) {
  const port = Number(new URL(network.gateways[gateway] as string).port);
  const seen = { kinds: [] as number[], connections: 0 };
  const pass = (datagram: Buffer) => {
    seen.kinds.push(datagram.readUInt8(1));
    return passes(datagram.readUInt8(1), datagram.length, datagram);
  };
  const tcp = createServer((near) => {
    seen.connections++;
    const far = connect(port, "127.0.0.1");
    for (const socket of [near, far]) socket.on("error", () => {});
    near.pipe(far).pipe(near);
  });
  const { front, own } = await listenTwice(tcp);
  const back = createSocket("udp4");
  const phones = new Map<string, number>();
  front.on("message", (datagram, from) => {
    if (datagram.length === 0) return; // see opensWith
    phones.set(datagram.toString("hex", 2, 10), from.port);
    if (pass(datagram)) back.send(datagram, port, "127.0.0.1");
  });
  const deliver = (datagram: Buffer) => front.send(datagram, phones.get(datagram.toString("hex", 2, 10)), "127.0.0.1");
  back.on("message", (datagram) => {
    if (pass(datagram)) deliver(datagram);
  });
  t.after(() => {
    for (const socket of [tcp, front, back]) socket.close();
  });
  return Object.assign(seen, { url: `http://127.0.0.1:${own}`, tcp, front, deliver });
}

/** Stops the client's clock until the result is called, so that a busy machine does not pass for lost datagrams. */
function holdClock(t: TestContext): () => void {
  const began = performance.now();
  const { mock } = t.mock.method(performance, "now", () => began);
  return () => mock.restore();
}

/** The kind of a call's first datagram. An empty one goes ahead, as earlier calls' repeats may still be unread. */
async function opensWith(t: TestContext, { front }: { front: Socket }, call: () => Promise<unknown>): Promise<number> {
  const arrivals = on(front, "message");
  const next = async (): Promise<Buffer> => (await arrivals.next()).value[0];
  front.send("", front.address().port, "127.0.0.1");
  while ((await next()).length > 0);
  front.once("message", holdClock(t));
  await call();
  const first = await next();
  await arrivals.return?.();
  return first.readUInt8(1);
}

function clientOf(t: TestContext, relays: { url: string }[], options: ClientOptions = {}) {
  const client = new Client(local.network, { gateways: relays.map(({ url }) => url), ...options });
  t.after(() => client.close());
  return client;
}

test("single calls go by datagram, and a kept key needs no hello", async (t) => {
  const seen = await relay(t, 0);
  const client = clientOf(t, [seen]);
  const spend = local.fresh();
  const accepted = await client.submit(spend);
  assert.match(accepted.outcome, /accepted|certified/);
  assert(accepted.acceptance?.deadline);
  assert.equal((await client.spend(spend)).outcome, "certified");
  const lookUp = async () => assert.equal((await client.lookup(accepted.stateId)).outcome, "spent");
  assert.equal(await opensWith(t, seen, lookUp), Kind.request);
  assert.equal(seen.connections, 0);
});

test("losing the first of every kind of datagram loses no spend", async (t) => {
  const lost = new Set<string>();
  const seen = await relay(t, 0, (kind, size) => lost.size === lost.add(`${kind} ${size > 200}`).size);
  const client = clientOf(t, [seen], { calls: "datagram" });
  assert.equal((await client.spend(local.fresh())).outcome, "certified");
  assert(lost.size >= 5 && seen.connections === 0);
});

test("a certified spend has its acceptance, though no notice came", async (t) => {
  const seen = await relay(t, 0, (kind, size) => kind !== Kind.answer || size > 200);
  const result = await clientOf(t, [seen], { calls: "datagram" }).spend(local.fresh());
  assert(result.outcome === "certified" && result.acceptance?.deadline);
});

/** Makes the gateway seem busy: its Key gives a wait, and `remind` sends the Reminder for the last Key. */
async function quietRelay(t: TestContext, passes: (kind: number) => boolean) {
  let reminder = Buffer.alloc(0);
  let phone = 0;
  const remind = () => seen.front.send(reminder, phone, "127.0.0.1");
  const seen = await relay(t, 0, (kind, _, datagram) => {
    if (kind === Kind.key) {
      datagram.writeUInt16BE(5000, 26);
      reminder = Buffer.from(datagram.subarray(0, 26)).fill(Kind.reminder, 1, 2).fill(0, 10);
    }
    return kind !== Kind.reminder && passes(kind);
  });
  seen.front.on("message", (_, from) => (phone = from.port));
  return Object.assign(seen, { remind });
}

/** Makes every round trip short enough for a quiet request. */
const stopClock = (t: TestContext) => t.mock.method(performance, "now", () => 0);

/** Opens one try of a spend, and gives its news one by one. */
function tryOf(t: TestContext, { url }: { url: string }, untilAccepted: boolean) {
  const [stop, reports] = [new AbortController(), new EventEmitter()];
  t.after(() => stop.abort());
  const news = on(reports, "news");
  const errand = {
    question: { spend: local.fresh(), untilAccepted },
    turn: 0,
    mayUseKeptKey: true,
    awaitsKey: false,
    signal: stop.signal,
    heldRound: () => 0n,
    report: (said: News) => void reports.emit("news", said),
  };
  const channel = datagrams(local.network, new Addresses())({ url, token: undefined }, errand);
  return { channel, next: async (): Promise<News> => (await news.next()).value[0] };
}

test("a key's wait is taken only by a spend that waits for its proof", async (t) => {
  stopClock(t);
  const seen = await quietRelay(t, () => true);
  assert.deepEqual(await tryOf(t, seen, false).next(), { kind: "key", roundTripMs: 0, expectMs: 5000 });
  assert.deepEqual(await tryOf(t, seen, true).next(), { kind: "key", roundTripMs: 0, expectMs: 0 });
});

test("one reminder is obeyed, though the request is not sealed yet", async (t) => {
  stopClock(t);
  const seen = await quietRelay(t, () => true);
  const { channel, next } = tryOf(t, seen, false);
  assert.equal((await next()).kind, "key");
  for (const kind of ["cookie", "heard"]) {
    seen.remind();
    assert.equal((await next()).kind, kind);
  }
  channel.send();
  assert.match((await next()).kind, /notice|part|reply/);
});

test("a quiet spend whose request is lost is certified after its reminder", async (t) => {
  let lost = false;
  const seen = await quietRelay(t, (kind) => {
    if (kind !== Kind.request || lost) return true;
    lost = true;
    seen.remind();
    return false;
  });
  const result = await clientOf(t, [seen], { calls: "datagram" }).spend(local.fresh());
  assert(lost && result.outcome === "certified" && result.acceptance?.deadline);
});

test("another gateway answers for one that falls silent", async (t) => {
  let silent: number | undefined;
  const passes = (gateway: number) => (kind: number) => {
    if (kind === Kind.answer) silent ??= gateway;
    return gateway !== silent;
  };
  const relays = [await relay(t, 0, passes(0)), await relay(t, 1, passes(1))];
  const client = clientOf(t, relays, { calls: "datagram" });
  assert.equal((await client.spend(local.fresh())).outcome, "certified");
  assert(relays.every(({ kinds, connections }) => kinds.includes(Kind.answer) && connections === 0));
});

test("a spend is refused once both its requests are", { timeout: 300_000 }, async (t) => {
  // A missing token, since "invalid" shows by itself that no shard logs the spend.
  const guarded = await LocalNetwork.init("--round", "250ms", "--replicas", "1", "--gateways", "2");
  t.after(() => guarded.stop());
  await guarded.command("token", "add", "--dir", guarded.dir, "wallet");
  await guarded.up();
  // The first request goes unanswered until another is refused, and only its copies move the client's clock.
  // Its relay keeps the refusal meanwhile, as the gateway would forget that after 2 s on the wall clock.
  let now = performance.now();
  t.mock.method(performance, "now", () => now);
  const answering = new Set<number>();
  let withheld: Buffer | undefined;
  const passes = (gateway: number) => (kind: number, _: number, datagram: Buffer) => {
    if (kind === Kind.answer) {
      answering.add(gateway);
      withheld ??= datagram;
    }
    if (kind === Kind.reminder || !withheld?.subarray(2, 10).equals(datagram.subarray(2, 10))) return true;
    const overSecondWaitMs = 121;
    if (answering.size < 2) now += overSecondWaitMs;
    else if (kind === Kind.request) relays[gateway]?.deliver(withheld);
    return false;
  };
  const relays = [await relay(t, 0, passes(0), guarded), await relay(t, 1, passes(1), guarded)];
  const gateways = relays.map(({ url }) => url);
  const client = new Client(guarded.network, { gateways, calls: "datagram", newSpends: true });
  t.after(() => client.close());
  const result = await client.spend(guarded.fresh());
  assert(result.outcome === "refused" && result.refusal === "unauthorized", result.outcome);
  assert.equal(answering.size, 2);
});

/** A gateway that answers each datagram with Busy. It passes connections on to a real one. */
async function busy(t: TestContext, httpsRoom: boolean) {
  const seen = await relay(t, 0, () => false);
  seen.front.on("message", (datagram, from) => {
    const answer = Buffer.from(datagram.subarray(0, 26)).fill(Kind.busy, 1, 2).fill(Number(httpsRoom), 10, 11);
    seen.front.send(answer, from.port, from.address);
  });
  return seen;
}

test("a hello that draws Busy is refused, with nothing sealed and no call", async (t) => {
  const seen = await busy(t, false);
  const result = await clientOf(t, [seen], { newSpends: true }).spend(local.fresh());
  assert(result.outcome === "refused" && result.refusal === "overloaded");
  assert(seen.kinds.every((kind) => kind === Kind.hello) && seen.connections === 0);
});

test("a busy gateway that offers HTTPS is called", async (t) => {
  assert.equal((await clientOf(t, [await busy(t, true)]).spend(local.fresh())).outcome, "certified");
});

test("a prepared client's first datagram is its request", async (t) => {
  const seen = await relay(t, 0);
  const client = clientOf(t, [seen]);
  await client.prepare();
  assert(seen.kinds.includes(Kind.key) && !seen.kinds.includes(Kind.request));
  const spend = async () => assert.equal((await client.spend(local.fresh())).outcome, "certified");
  assert.equal(await opensWith(t, seen, spend), Kind.request);
});

test("a call that is cancelled while it looks up a name leaves the kept key", async (t) => {
  const seen = await relay(t, 0);
  const found = [{ address: "127.0.0.1", family: 4 }];
  let answerFirst: (() => void) | undefined;
  const addresses = new Addresses(async () => {
    if (!answerFirst) await new Promise<void>((resolve) => (answerFirst = resolve));
    return found;
  });
  const platform = { ...webPlatform, datagrams: datagrams(local.network, addresses) };
  const client = clientOf(t, [seen], { platform, calls: "datagram" });
  const stop = new AbortController();
  const cancelled = client.prepare({ signal: stop.signal });
  while (!answerFirst) await sleep(0);
  stop.abort();
  await Promise.all([cancelled, client.prepare()]);
  answerFirst?.();
  await sleep(50);
  assert.equal(await opensWith(t, seen, () => client.lookup(hashOf("nobody's"))), Kind.request);
});

test("calls made together all go by datagram", async (t) => {
  const [release, answered] = [holdClock(t), new Set<string>()];
  const seen = await relay(t, 0, (kind, _, datagram) => {
    if (kind === Kind.answer && answered.add(datagram.toString("hex", 2, 10)).size === 20) release();
    return true;
  });
  const client = clientOf(t, [seen]);
  const results = await Promise.all(Array.from({ length: 20 }, () => client.spend(local.fresh())));
  assert(results.every(({ outcome }) => outcome === "certified") && seen.connections === 0);
});

test("datagrams get past a silent address", async (t) => {
  const seen = await relay(t, 0);
  const mute = createSocket("udp4");
  t.after(() => mute.close());
  await once(mute.bind(Number(new URL(seen.url).port), "127.0.0.2"), "listening");
  const addresses = new Addresses(async () => ["127.0.0.2", "127.0.0.1"].map((address) => ({ address, family: 4 })));
  const platform = { ...webPlatform, datagrams: datagrams(local.network, addresses) };
  const lookup = clientOf(t, [seen], { platform, calls: "datagram" }).lookup(hashOf("nobody's"));
  await once(mute, "message");
  assert.equal((await lookup).outcome, "unspent");
});

test("a first call by HTTPS uses the connection of its ping", async (t) => {
  const seen = await relay(t, 0);
  // They are counted as the call arrives, since a slow answer rightly draws a probe on a second connection.
  const release = holdClock(t);
  let connections: number | undefined;
  seen.tcp.on("connection", (socket) =>
    socket.on("data", (sent) => {
      if (!sent.includes("/Lookup ")) return;
      connections ??= seen.connections;
      release();
    }),
  );
  assert.equal((await clientOf(t, [seen], { calls: "https" }).lookup(hashOf("nobody's"))).outcome, "unspent");
  assert.equal(connections, 1);
});

test("a token too long for a datagram goes by HTTPS", async (t) => {
  const seen = await relay(t, 0);
  await clientOf(t, [seen], { token: "x".repeat(1200) }).spend(local.fresh());
  assert(seen.connections > 0 && !seen.kinds.includes(Kind.request));
});

test("blocked datagrams fall back to HTTPS, and are not tried again at once", async (t) => {
  const seen = await relay(t, 0, () => false);
  const client = clientOf(t, [seen]);
  assert.equal((await client.spend(local.fresh())).outcome, "certified");
  assert(seen.connections > 0 && seen.kinds.length > 0);
  seen.kinds.length = 0;
  assert.equal((await client.spend(local.fresh())).outcome, "certified");
  assert.deepEqual(seen.kinds, []);
});

test("a link that passes only hellos falls back after three requests", async (t) => {
  const seen = await relay(t, 0, (kind) => kind !== Kind.request);
  assert.equal((await clientOf(t, [seen]).spend(local.fresh())).outcome, "certified");
  assert(seen.kinds.filter((kind) => kind === Kind.request).length <= 3 * 3);
});
