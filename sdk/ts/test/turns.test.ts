import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { refused } from "../src/carriers/carrier.js";
import { encodeKnock, type Knocker, parseTurn, type Summons } from "../src/carriers/knock.js";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import { Line } from "../src/machine/line.js";
import { Memory, Place } from "../src/machine/memory.js";
import { SentSpends } from "../src/machine/sent.js";
import { Client, type ClientOptions, fromHex, NoTurnError, noteNewKey, type Platform, toHex } from "../src/node.js";
import { simulated, sleep } from "./clock.js";
import { spendOf } from "./gateways.js";
import { SentInMemory } from "./memory.js";
import { LocalNetwork } from "./network.js";
import { read, network as vectorsNetwork } from "./vectors.js";

const file = JSON.parse(read("turns"));

test("the vectors' Knock and Turns", () => {
  const [knock, ticket] = [fromHex(file.knock), fromHex(file.ticket)];
  assert.equal(toHex(encodeKnock(fromHex(file.id), ticket, file.patience_ms)), file.knock);
  for (const { name, valid, datagram, call, wait_ms: waitMs = 0, expected_ms: expectedMs } of file.turns) {
    const want = { call: ["come back", "come in", "give up"][call - 1], ticket, waitMs, expectedMs };
    assert.deepEqual(parseTurn(fromHex(datagram), knock), valid ? want : undefined, name);
  }
});

for (const c of file.lines) {
  test(c.name, () => {
    const policy = { roundMs: 1000, retryOverloaded: false, random: () => 0.5 };
    const by = { carrier: c.datagrams ? "datagram" : "https", mayUseHttps: c.may_use_https } as const;
    const line = new Line(new Memory(policy, new Place(c.gateways), new SentSpends()), 0, by, 0, false);
    for (const { gateway, way, with_ticket = false, listen_ms, may_fail_fast = false, answered } of c.knocks) {
      const want = { gateway, way, withTicket: with_ticket, listenMs: listen_ms, mayFailFast: may_fail_fast };
      assert.deepEqual(line.next(), want);
      if (answered) line.answered(0);
      else line.missed();
    }
  });
}

/**
 * A gateway that is busy for so long, and then refuses every spend as full. It notes what it is sent.
 * With `instead`, it only gives turns.
 */
function busyFor(ms: number, options: ClientOptions = {}, instead?: Platform["datagrams"]) {
  const [endsAt, ticket] = [performance.now() + ms, new Uint8Array(16).fill(7)];
  const seen = { rooms: [] as (string | undefined)[], spends: [] as (Uint8Array | undefined)[] };
  const left = () => Math.max(endsAt - performance.now(), 0);
  const knocker: Knocker = async (_url, room, knock): Promise<Summons> => {
    seen.rooms.push(room);
    const expectedMs = left();
    if (expectedMs > Buffer.from(knock).readUInt32BE(26)) return { call: "give up", ticket, waitMs: 0, expectedMs };
    return { call: expectedMs ? "come back" : "come in", ticket, waitMs: Math.min(expectedMs, 20_000), expectedMs };
  };
  const datagrams: Platform["datagrams"] = (_gateway, { report, ticket }) => {
    const busy = { ...refused(pb.Refusal.OVERLOADED, "busy", 1000, true), lineMs: left() };
    report(left() ? busy : { kind: "key", roundTripMs: 10 });
    return {
      send() {
        seen.spends.push(ticket);
        report(refused(pb.Refusal.FULL, "full"));
      },
    };
  };
  const unused = () => assert.fail("it used a connection");
  const platform = {
    datagrams: instead ?? datagrams,
    knocker,
    fetch: unused,
    openSocket: unused,
    neverSent: () => true,
    sendsOnce: true,
    close() {},
  };
  const url = "http://127.0.0.1:1";
  const network = { ...vectorsNetwork, gateways: [url], waitingRooms: { [url]: "room.example:1" } };
  return { client: new Client(network, { platform, ...options }), seen, ticket };
}

const { spend } = spendOf("ticket");

test("a phone waits at the waiting room, is told how long, and shows its ticket", () =>
  simulated(async () => {
    const [{ client, seen, ticket }, told] = [busyFor(50_000), [] as number[]];
    await client.awaitTurn({ onWait: (ms) => told.push(ms) });
    assert.deepEqual(
      [told, new Set(seen.rooms), seen.spends],
      [[50_000, 30_000, 10_000, 0], new Set(["room.example:1"]), []],
    );
    await client.spend(spend);
    await client.spend(spend);
    assert.deepEqual(seen.spends, [ticket, undefined]);
  }));

test("a line that is too long is left at once, and no record makes that a refusal", () =>
  simulated(async () => {
    const sent = new SentInMemory();
    const { client, seen } = busyFor(60_000, { sent });
    await assert.rejects(client.awaitTurn({ timeoutMs: 30_000 }), new NoTurnError(60_000));
    assert.equal((await client.spend(spend)).outcome, "unknown");
    await noteNewKey(sent, spend.owner);
    const result = await client.spend(spend); // another device may have had it certified
    assert(result.outcome === "unknown" && result.refusal === "overloaded");
    assert.deepEqual([seen.rooms.length, seen.spends], [1, []]);
  }));

for (const [timeoutMs, lineMs] of [
  [15_000, 3000],
  [300_000, 240_000],
] as const) {
  test(`a spend with ${timeoutMs} ms waits ${lineMs} for its turn`, () =>
    simulated(async () => {
      const { client, seen, ticket } = busyFor(lineMs, { newSpends: true });
      const result = await client.spend(spend, { timeoutMs });
      assert.deepEqual([result.outcome === "refused" && result.refusal, seen.spends], ["full", [ticket]]);
    }));
}

test("a spend in line counts as under way, and is refused if it is cancelled there", () =>
  simulated(async () => {
    const [{ client }, cancel] = [busyFor(200_000, { newSpends: true }), new AbortController()];
    const first = client.spend(spend, { signal: cancel.signal, timeoutMs: 3_600_000 });
    await sleep(5000);
    assert.equal((await client.spend(spend)).outcome, "unknown");
    cancel.abort();
    assert.equal((await first).outcome, "refused");
  }));

/** Gives each spend the same refusal. If it is `deaf`, a phone with a ticket hears nothing. */
function refusing(why: ReturnType<typeof refused>, deaf: boolean): Platform["datagrams"] {
  return (_gateway, { report, ticket }) => {
    if (!deaf || !ticket) report({ kind: "key", roundTripMs: 10 });
    return { send: () => report(why) };
  };
}

for (const [gatewayBusy, newSpends, outcome] of [
  [true, false, "unknown"],
  [false, false, "unknown"],
  [true, true, "refused"],
] as const) {
  test(`silence after a turn leaves a ${gatewayBusy ? "gateway" : "shard"}'s earlier refusal ${outcome}`, () =>
    simulated(async () => {
      const [sent, why] = [new SentInMemory(), refused(pb.Refusal.OVERLOADED, "no room", 1000, gatewayBusy)];
      await noteNewKey(sent, spend.owner);
      const { client, seen } = busyFor(0, { sent, newSpends, calls: "datagram" }, refusing(why, true));
      const result = await client.spend(spend, { timeoutMs: 120_000 });
      assert.deepEqual([result.outcome, "refusal" in result && result.refusal], [outcome, "overloaded"]);
      assert.equal(seen.rooms.length, 1);
    }));
}

test("no gateway keeps a spend in line past its timeout", () =>
  simulated(async () => {
    const why = refused(pb.Refusal.OVERLOADED, "come back much later", 600_000, true);
    const [{ client }, began] = [busyFor(0, { newSpends: true }, refusing(why, false)), performance.now()];
    assert.equal((await client.spend(spend, { timeoutMs: 120_000 })).outcome, "refused");
    assert.ok(performance.now() - began <= 120_000);
  }));

let local: LocalNetwork;
before(async () => {
  local = await LocalNetwork.start("--round", "250ms", "--replicas", "1");
});
after(() => local.stop());

for (const calls of ["datagram", "https"] as const) {
  test(`a real gateway gives a turn by ${calls}`, async (t) => {
    const [client, told] = [new Client(local.network, { calls }), [] as number[]];
    t.after(() => client.close());
    await client.awaitTurn({ timeoutMs: 60_000, onWait: (ms) => told.push(ms) });
    assert.equal((await client.spend(local.fresh())).outcome, "certified");
    assert.equal(told.length, 1);
  });
}
