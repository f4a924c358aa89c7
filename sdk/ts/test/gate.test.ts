import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { cp, readdir } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import {
  Client,
  type Decision,
  Gate,
  type Hash,
  hashOf,
  InvalidError,
  OwnerKey,
  P256OwnerKey,
  type Scans,
  scansInFolder,
  stateId,
  Ticket,
} from "../src/node.js";
import { nextReceipt } from "../src/ticket.js";
import { LocalNetwork } from "./network.js";

// Rounds of the default length. A shard refuses spends while one has waited five rounds, and these scans overlap.
const local = await LocalNetwork.start("--replicas", "1");
const clients: Client[] = [];
after(async () => {
  for (const client of clients) client.close();
  await local.stop();
});
const holder = OwnerKey.generate();

/** The verdict, with its cause if it is undecided. */
function told({ verdict, result }: Decision): string {
  return verdict === "undecided" ? `undecided, ${result.outcome}: ${"reason" in result && result.reason}` : verdict;
}

/** A hundred new tickets, and gates for them. */
function venue() {
  const id = randomUUID();
  const sources = Array.from({ length: 100 }, (_, i) => hashOf(id, `${i}`));
  const path = (folder: string) => join(local.scratch, `${id}-${folder}`);
  const each = (scan: (source: Hash, i: number) => Promise<unknown>) => Promise.all(sources.map(scan));
  /** A gate as a new process would have it: with nothing but its folder. */
  function start(name: string, folder = name, change: Partial<Scans> = {}): Gate {
    const client = new Client(local.network);
    clients.push(client);
    return new Gate(client, name, { ...scansInFolder(path(folder)), ...change });
  }
  const scanAll = (gate: Gate, verdict: string, boundAt: string) =>
    each(async (source) => {
      const decision = await gate.admit(holder, source);
      assert.deepEqual([told(decision), "gate" in decision && decision.gate], [verdict, boundAt]);
    });
  /** Gets every ticket certified at a gate that dies before it acts on the proof. */
  function crashAll(name: string, folder = name) {
    const fail = () => Promise.reject(new Error("the power failed"));
    const gate = start(name, folder, { has: fail });
    return each((source) => assert.rejects(gate.admit(holder, source), /the power failed/));
  }
  return { path, each, start, scanAll, crashAll };
}

test("a ticket that is scanned again is used, at any gate", async () => {
  const { path, start, scanAll } = venue();
  const north = start("north");
  await scanAll(north, "admit", "north");
  for (const gate of [north, start("north"), start("south")]) await scanAll(gate, "used", "north");
  assert.equal((await readdir(path("north"))).length, 100); // one record for each ticket
});

test("a phone is admitted once, and keeps its key", async () => {
  const north = venue().start("north");
  const [key, source] = [await P256OwnerKey.generate(), hashOf("seat 12")];
  const showing = (shown: Hash) => {
    const ticket = new Ticket(local.network.id, key, shown);
    return { owner: key.publicKey, source, ask: (request: Uint8Array) => ticket.answer(request) };
  };
  await assert.rejects(north.admitPhone(showing(hashOf("seat 13"))), /did not sign this scan/);
  assert.equal((await north.admitPhone(showing(source))).verdict, "admit");
  assert.equal((await north.admitPhone(showing(source))).verdict, "used");
});

test("of copies that are scanned together, one is admitted", async () => {
  const { each, start } = venue();
  const north = start("north");
  const gates = [north, north, start("north-2", "north"), start("south")];
  await each(async (source) => {
    const decisions = await Promise.all(gates.map((gate) => gate.admit(holder, source)));
    assert.deepEqual(decisions.map(told).toSorted(), ["admit", "used", "used", "used"]);
  });
});

test("a scan that timed out is admitted at the next", async (t) => {
  const { each, start, scanAll } = venue();
  const north = start("north");
  let finishedLater = 0;
  await each(async (source, i) => {
    const first = await north.admit(holder, source, { timeoutMs: (2 * local.network.roundMs * i) / 100 });
    const again = await north.admit(holder, source);
    assert.match(`${first.verdict}, ${again.verdict}`, /^(undecided, admit|admit, used)$/);
    if (again.verdict === "admit" && again.result.outcome === "conflict") finishedLater++;
  });
  t.diagnostic(`${finishedLater} scans that timed out were certified all the same`);
  await scanAll(north, "used", "north");
});

test("a scan that a crash cut short is admitted once, for its holder only", async () => {
  const { each, start, scanAll, crashAll } = venue();
  await crashAll("north");
  const north = start("north");
  const other = OwnerKey.generate();
  const impostor = { publicKey: holder.publicKey, sign: other.sign.bind(other) };
  await each((source) => assert.rejects(north.admit(impostor, source), InvalidError));
  await scanAll(start("south"), "used", "north");
  await scanAll(north, "admit", "north");
  await scanAll(north, "used", "north");
});

test("a gate finishes the scans of another that shares them", async () => {
  const { start, scanAll, crashAll } = venue();
  await crashAll("north", "shared");
  await scanAll(start("south", "shared"), "admit", "north");
  await scanAll(start("north", "shared"), "used", "north");
});

test("a record that is restored from a copy does not admit again", async () => {
  const { path, start, scanAll, crashAll } = venue();
  await crashAll("north");
  await cp(path("north"), path("backup"), { recursive: true });
  const north = start("north");
  await scanAll(north, "admit", "north");
  await cp(path("backup"), path("north"), { recursive: true });
  await scanAll(north, "used", "north");
});

test("a scan whose record could not be taken is admitted at the next", async () => {
  const { each, start, scanAll } = venue();
  const failing = start("north", "north", { take: () => Promise.reject(new Error("the disk failed")) });
  await each((source) => assert.rejects(failing.admit(holder, source), /the disk failed/));
  await scanAll(start("north"), "admit", "north");
  await scanAll(start("north"), "used", "north");
});

test("scans that cannot be read are refused, as taking a name to read it can use up a ticket", () => {
  assert.throws(() => venue().start("north", "north", { has: undefined }), /needs has/);
});

/** Scans in memory, which call `step` before and after each call. */
function scansIn(names: Set<string>, step: () => unknown = () => {}): Scans {
  const stepped =
    <T>(work: (name: string) => T) =>
    async (name: string) => {
      if (name.includes(".alive-")) return work(name); // how many of these there are depends on the machine's speed
      await step();
      const result = work(name);
      await step();
      return result;
    };
  return {
    add: stepped((name) => void names.add(name)),
    take: stepped((name) => names.delete(name)),
    has: stepped((name) => names.has(name)),
  };
}

function scanner() {
  const client = new Client(local.network);
  clients.push(client);
  return async (source: Hash, scans: Scans, signal?: AbortSignal) =>
    (await new Gate(client, "north", scans).admit(holder, source, { signal })).verdict;
}

/** A scan that admits adds its record, looks for a doubt, records its receipt, takes the first record, and looks again. */
const STEPS = 10;

test("a crash at any step leaves a ticket admitted, until its receipt is sent", async () => {
  const scan = scanner();
  const verdicts = Array.from({ length: STEPS }, async (_, fatal) => {
    const [source, names] = [hashOf(randomUUID()), new Set<string>()];
    let steps = 0;
    await new Promise((died) =>
      scan(
        source,
        scansIn(names, () => steps++ === fatal && new Promise(died)),
      ),
    );
    return `${await scan(source, scansIn(names))} ${await scan(source, scansIn(names))}`;
  });
  const [early, late] = [Array(4).fill("admit used"), Array(3).fill("used used")];
  assert.deepEqual(await Promise.all(verdicts), [...early, ...Array(3).fill("doubtful doubtful"), ...late]);
});

test("a gate that itself opens calls no ticket used that it did not open for", async () => {
  const client = new Client(local.network);
  clients.push(client);
  const [jammed, stuck] = [STEPS, STEPS + 1];
  const stories = Array.from({ length: STEPS + 3 }, async (_, fault) => {
    const [source, names, story] = [hashOf(randomUUID()), new Set<string>(), [] as string[]];
    const open = async () => (fault === jammed ? assert.fail("the turnstile does not answer") : story.push("opens"));
    const scan = async (scans: Scans) =>
      story.push((await new Gate(client, "north", scans, open).admit(holder, source)).verdict);
    let steps = 0;
    await new Promise((ended) => {
      const scans = scansIn(names, () => fault < STEPS && steps++ === fault && new Promise(ended));
      scan(fault === stuck ? { ...scans, take: () => Promise.reject(new Error("it is locked")) } : scans).then(ended);
    });
    await scan(scansIn(names));
    await scan(scansIn(names));
    return story.join(" ");
  });
  assert.deepEqual(await Promise.all(stories), [
    ...Array(4).fill("opens admit used"),
    ...Array(4).fill("doubtful doubtful"),
    "opens doubtful doubtful",
    "opens used used",
    "doubtful doubtful doubtful",
    "opens admit doubtful doubtful",
    "opens admit used used",
  ]);
});

test("a ticket is doubtful if its gate died after the receipt, and lost its records", async () => {
  const [scan, source] = [scanner(), hashOf(randomUUID())];
  let steps = 0;
  await new Promise((died) =>
    scan(
      source,
      scansIn(new Set(), () => steps++ === 4 && new Promise(died)),
    ),
  );
  assert.equal(await scan(source, scansIn(new Set())), "doubtful");
});

test("no copy from any step admits again, and one from before the scan loses no ticket", async () => {
  const scan = scanner();
  const [source, names, copies] = [hashOf(randomUUID()), new Set<string>(), [] as Set<string>[]];
  const copying = scansIn(names, () => copies.push(new Set(names)));
  const [stop, lost] = [new AbortController(), hashOf(randomUUID())];
  let steps = 0;
  const givingUp = scansIn(names, () => copies.push(new Set(names)) && ++steps === 4 && stop.abort());
  assert.equal(await scan(source, givingUp, stop.signal), "undecided");
  assert.equal(await scan(source, copying), "admit");
  assert.ok(!(await Promise.all(copies.map((copy) => scan(source, scansIn(copy))))).includes("admit"));

  await assert.rejects(scan(lost, { ...scansIn(new Set()), has: () => Promise.reject(new Error("the disk is lost")) }));
  assert.equal(await scan(lost, scansIn(new Set())), "admit");
});

test("a ticket that was called doubtful is not admitted by the slow scan that held its receipt", async () => {
  const scan = scanner();
  const [source, names] = [hashOf(randomUUID()), new Set<string>()];
  let steps = 0;
  let other = "";
  const slow = scansIn(names, async () => {
    if (steps++ === 4) other = await scan(source, scansIn(names));
  });
  assert.deepEqual([await scan(source, slow), other, await scan(source, scansIn(names))], Array(3).fill("doubtful"));
});

test("a scan that waits long for its receipt is not doubted", async () => {
  const scan = scanner();
  const [source, names, stop] = [hashOf(randomUUID()), new Set<string>(), new AbortController()];
  const client = new Client(local.network);
  clients.push(client);
  const spend = client.spend.bind(client);
  let north: Promise<Decision> | undefined;
  await new Promise<void>((sent) => {
    // The receipt is certified, and its answer is lost.
    client.spend = async (signed, options) => {
      const result = await spend(signed, options);
      if (signed.source === source) return result;
      sent();
      await once(stop.signal, "abort");
      throw new Error("the link is lost");
    };
    north = new Gate(client, "north", scansIn(names)).admit(holder, source);
  });
  const gaveUp = assert.rejects(async () => north, /the link is lost/);
  let looks = 0;
  const has = async (name: string) => {
    if (name.endsWith(".gave-up") && ++looks === 110) stop.abort();
    return names.has(name);
  };
  const verdict = await scan(source, { ...scansIn(names), has });
  stop.abort();
  await gaveUp;
  assert.equal(verdict, "admit");
});

test("a rescan that passes a receipt outlasts its timeout, but not a cancellation", async () => {
  const scan = scanner();
  for (const [reason, verdict] of Object.entries({ TimeoutError: "admit", AbortError: "undecided" })) {
    const [source, names, stop] = [hashOf(randomUUID()), new Set<string>(), new AbortController()];
    await assert.rejects(scan(source, { ...scansIn(names), take: () => Promise.reject(new Error("the disk failed")) }));
    const has = async (name: string) => {
      if (name.endsWith(".gave-up")) stop.abort(new DOMException("stop", reason));
      return names.has(name);
    };
    assert.equal(await scan(source, { ...scansIn(names), has }, stop.signal), verdict);
  }
});

test("a rescan that passes a receipt outlasts its client's timeout too", async () => {
  const [source, names] = [hashOf(randomUUID()), new Set<string>()];
  const failing = { ...scansIn(names), take: () => Promise.reject(new Error("the disk failed")) };
  await assert.rejects(scanner()(source, failing));
  const client = new Client(local.network);
  clients.push(client);
  const spend = client.spend.bind(client);
  let calls = 0;
  // The ticket and the first receipt are bound already. The client's time is up before the second is.
  client.spend = (signed, options) => spend(signed, ++calls === 3 ? { timeoutMs: 1, ...options } : options);
  assert.equal((await new Gate(client, "north", scansIn(names)).admit(holder, source)).verdict, "admit");
});

test("closing its client ends a rescan that has passed a receipt", async () => {
  const [source, names] = [hashOf(randomUUID()), new Set<string>()];
  const failing = { ...scansIn(names), take: () => Promise.reject(new Error("the disk failed")) };
  await assert.rejects(scanner()(source, failing));
  const client = new Client(local.network);
  clients.push(client);
  const spend = client.spend.bind(client);
  let calls = 0;
  client.spend = (signed, options) => {
    const result = spend(signed, options);
    if (++calls === 3) client.close();
    return result;
  };
  const { verdict } = await new Gate(client, "north", scansIn(names)).admit(holder, source);
  assert.deepEqual([verdict, calls], ["undecided", 3]);
});

test("a rescan waits out its rate limit at each receipt", async () => {
  const [source, names] = [hashOf(randomUUID()), new Set<string>()];
  const failing = { ...scansIn(names), take: () => Promise.reject(new Error("the disk failed")) };
  await assert.rejects(scanner()(source, failing));
  const client = new Client(local.network);
  clients.push(client);
  const spend = client.spend.bind(client);
  let calls = 0;
  client.spend = async (signed, options) => {
    if (++calls % 2) return spend(signed, options);
    const about = { stateId: stateId(signed.owner, signed.source), spend: signed, acceptance: undefined };
    return { ...about, outcome: "unknown", refusal: "rate limited", reason: "over the rate", retryAfterMs: 100 };
  };
  assert.equal((await new Gate(client, "north", scansIn(names)).admit(holder, source)).verdict, "admit");
});

test("a ticket whose last read failed is admitted next door", async () => {
  const { path, each, start, scanAll } = venue();
  await each((source) => {
    let reads = 0;
    const has = async (name: string) => {
      if (name.endsWith(".doubted") && ++reads === 2) throw new Error("the database is locked");
      return scansInFolder(path("shared")).has(name);
    };
    return assert.rejects(start("north", "shared", { has }).admit(holder, source), /is locked/);
  });
  await scanAll(start("south", "shared"), "admit", "north");
  for (const name of ["south", "north"]) await scanAll(start(name, "shared"), "used", "north");
});

test("an earlier release's record may be a copy, so it is doubtful", async () => {
  const scan = scanner();
  const [source, payload] = [hashOf(randomUUID()), Buffer.from("north").toString("hex").padEnd(64, "0")];
  await clients.at(-1)?.spend(holder.sign(local.network.id, source, payload));
  assert.equal(await scan(source, scansIn(new Set([`${stateId(holder.publicKey, source)}-${payload}`]))), "doubtful");
  assert.equal(await scan(source, scansIn(new Set())), "used");
});

// The Go SDK has the same test, as gates in the two languages may share their scans.
test("the state of a receipt", () => {
  const zeros = "00".repeat(32);
  assert.equal(
    stateId(zeros, nextReceipt(zeros, zeros)),
    "3bdc4a0c1cbdb8c211aa2fe0aadccc42b973fc656f90b3b431f5e5572e583315",
  );
});
