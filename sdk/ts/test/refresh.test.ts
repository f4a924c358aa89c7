import assert from "node:assert/strict";
import { test } from "node:test";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import * as sdk from "../src/index.js";
import { Reader } from "../src/verify/bytes.js";
import { commitMessage, encodeCheckpoint, readCheckpoint } from "../src/verify/checkpoint.js";
import { Chain } from "./chain.js";
import { simulated } from "./clock.js";
import { respond } from "./gateways.js";
import { network } from "./vectors.js";

test("one gateway cannot keep a refresh at five votes", () =>
  simulated(async () => {
    const stateId = sdk.hashOf("voucher");
    const chain = new Chain().bind(stateId, sdk.hashOf("bob"));
    const five = chain.checkpoint();
    const signed = Reader.whole(five, "checkpoint", readCheckpoint);
    const late = { seat: 5, signature: sdk.toHex(chain.committee.sign(5, commitMessage(signed))) };
    const six = encodeCheckpoint({ ...signed, votes: [...signed.votes, late] });
    const bundleOf = (checkpoint: Uint8Array) => {
      const round = new sdk.Verifier(network).checkpoint(checkpoint);
      return sdk.encodeBundle({ states: [round.state(stateId, chain.proof(stateId))] });
    };
    let honest = "";
    let answersLeft = Number.POSITIVE_INFINITY;
    const platform: sdk.Platform = {
      async fetch(url, init) {
        if (!String(url).endsWith("/Prove")) return respond(pb.RoundSchema, { checkpoint: five });
        if (answersLeft-- <= 0) await new Promise((_, reject) => init?.signal?.addEventListener("abort", reject));
        return respond(pb.ProveResponseSchema, { bundle: bundleOf(String(url).startsWith(honest) ? six : five) });
      },
      openSocket: () => assert.fail("no stream is opened"),
      neverSent: () => false,
      close() {},
    };
    const gateways = ["https://north.test", "https://south.test"];
    const client = new sdk.Client(network, { platform, gateways });
    for (honest of gateways) assert.equal((await client.refreshBundle(bundleOf(five))).asOf.signers.length, 6);
    [honest, answersLeft] = ["neither", 1]; // a gateway that hangs does not cost it the first answer
    assert.equal((await client.refreshBundle(bundleOf(five))).asOf.signers.length, 5);
    client.close();
  }));
