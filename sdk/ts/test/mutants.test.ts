// This SDK and the Go one give the same verdicts. For a longer comparison, set MUTANTS="-count 20000 -seed 2".

import assert from "node:assert/strict";
import { test } from "node:test";
import { parseAuthorities, verifyAnnouncement } from "../src/datagram/announcement.js";
import * as sdk from "../src/index.js";
import { repository, run } from "./network.js";
import { network, read, verifyConfirmation } from "./vectors.js";

interface Case {
  name: string;
  valid: boolean;
  kind: "announcement" | "confirmation" | "proof file" | "network file";
  input: string;
  ca?: string;
  host?: string;
}

const NOW_MS = 1.8e12;

function isValid({ kind, input, ca, host }: Case): boolean {
  const bytes = Buffer.from(input, "base64");
  try {
    if (kind === "announcement") verifyAnnouncement(bytes, network.id, parseAuthorities(ca), host, NOW_MS);
    else if (kind === "confirmation") verifyConfirmation(JSON.parse(bytes.toString()));
    else if (kind === "network file") new sdk.Verifier(sdk.parseNetwork(bytes));
    else sdk.verifyProofFile(new sdk.Verifier(network), bytes, { maxAgeMs: Infinity });
    return true;
  } catch (error) {
    if (kind !== "announcement" && error instanceof TypeError) throw error;
    return false;
  }
}

function assertSameVerdicts(cases: Case[]): void {
  assert(cases.some((c) => c.valid) && cases.some((c) => !c.valid));
  const differences = cases.filter((c) => isValid(c) !== c.valid);
  assert.deepEqual(
    differences.map((c) => `${c.kind}, ${c.valid ? "valid" : "invalid"} in Go: ${c.name}`),
    [],
  );
}

test("differences.json", () => assertSameVerdicts(JSON.parse(read("differences"))));

test("inputs that are slightly wrong get Go's verdicts", async () => {
  const flags = process.env.MUTANTS?.split(" ") ?? [];
  const { stdout } = await run("go", ["run", "./test/mutants", ...flags], { cwd: repository, maxBuffer: 1 << 29 });
  assertSameVerdicts(JSON.parse(stdout));
});
