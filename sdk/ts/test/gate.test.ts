import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { cp, readdir } from "node:fs/promises";
import { join } from "node:path";
import { after, test } from "node:test";
import { receiptState } from "../src/gate.js";
import {
  Client,
  Gate,
  type Hash,
  hashOf,
  InvalidError,
  OwnerKey,
  type Scans,
  scansInFolder,
  stateId,
} from "../src/node.js";
import { LocalNetwork } from "./network.js";

const local = await LocalNetwork.start("--round", "250ms", "--replicas", "1");
const clients: Client[] = [];
after(async () => {
  for (const client of clients) client.close();
  await local.stop();
});
const holder = OwnerKey.generate();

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
      assert.deepEqual([decision.verdict, "gate" in decision && decision.gate], [verdict, boundAt]);
    });
  /** Gets every ticket certified at a gate that dies before it acts on the proof. */
  function crashAll(name: string, folder = name) {
    const fail = () => Promise.reject(new Error("the power failed"));
    const gate = start(name, folder, { secret: fail, take: fail });
    return each((source) => assert.rejects(gate.admit(holder, source), /the power failed/));
  }
  return { path, each, start, scanAll, crashAll };
}

test("a ticket that is scanned again is used, at any gate", async () => {
  const { path, start, scanAll } = venue();
  const north = start("north");
  await scanAll(north, "admit", "north");
  for (const gate of [north, start("north"), start("south")]) await scanAll(gate, "used", "north");
  assert.deepEqual(await readdir(path("north")), []);
});

test("of copies that are scanned together, one is admitted", async () => {
  const { each, start } = venue();
  const north = start("north");
  const gates = [north, north, start("north-2", "north"), start("south")];
  await each(async (source) => {
    const decisions = await Promise.all(gates.map((gate) => gate.admit(holder, source)));
    assert.deepEqual(decisions.map(({ verdict }) => verdict).toSorted(), ["admit", "used", "used", "used"]);
  });
});

test("a scan that timed out is admitted at the next", async (t) => {
  const { each, start, scanAll } = venue();
  const north = start("north");
  let finishedLater = 0;
  await each(async (source, i) => {
    const first = await north.admit(holder, source, { timeoutMs: 5 * i });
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

test("a record that is restored from a copy is doubtful", async () => {
  const { path, start, scanAll, crashAll } = venue();
  await crashAll("north");
  await cp(path("north"), path("backup"), { recursive: true });
  const north = start("north");
  await scanAll(north, "admit", "north");
  await cp(path("backup"), path("north"), { recursive: true });
  await scanAll(north, "doubtful", "north");
});

test("a scan whose record could not be taken is admitted at the next", async () => {
  const { each, start, scanAll } = venue();
  const failing = start("north", "north", { take: () => Promise.reject(new Error("the disk failed")) });
  await each((source) => assert.rejects(failing.admit(holder, source), /the disk failed/));
  await scanAll(start("north"), "admit", "north");
  await scanAll(start("north"), "used", "north");
});

test("scans that keep no secrets still admit a ticket once", async () => {
  const { start, scanAll } = venue();
  const north = start("north", "north", { secret: undefined });
  await scanAll(north, "admit", "north");
  await scanAll(north, "used", "north");
});

// The Go SDK has the same test, as gates in the two languages may share their scans.
test("the state of a receipt", () => {
  const { key, source } = receiptState("name", Buffer.from("secret"), "00".repeat(32));
  assert.equal(stateId(key.publicKey, source), "0034ec41fac66fbcacdeab648577e5a35228ffeaf19313565f1e96babf5ff099");
});
