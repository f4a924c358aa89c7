// A real network that is put back on an old copy of all its data, with its operator's false word that this is its last state.

import assert from "node:assert/strict";
import { cp, readdir, rename, rm } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import * as sdk from "../src/node.js";
import { LocalNetwork, until } from "./network.js";

test("a wallet that was closed meanwhile takes no answer from a restored network, and stops it", async (t) => {
  const local = await LocalNetwork.start("--round", "250ms", "--replicas", "1");
  const clients: sdk.Client[] = [];
  t.after(() => {
    for (const client of clients) client.close();
    return local.stop();
  });
  function open(options: sdk.ClientOptions = {}): sdk.Client {
    const client = new sdk.Client(local.network, options);
    clients.push(client);
    return client;
  }
  const backup = join(local.scratch, "backup");
  await local.down();
  await cp(local.dir, backup, { recursive: true });

  await local.up();
  const sent = sdk.sentInFolder(join(local.scratch, "sent"));
  const wallet = open({ sent });
  const first = await wallet.spend(local.fresh());
  assert.ok(first.outcome === "certified", first.outcome);
  wallet.close();
  await local.down();

  await rm(local.dir, { recursive: true });
  await rename(backup, local.dir);
  const folders = (await readdir(local.dir)).filter((name) => /^(certifier|aggregator)-/.test(name));
  let ready = false;
  const started = local.up().finally(() => (ready = true));
  await until("the copy runs", async () => {
    for (const name of folders) await local.command("resume", "--last-state", join(local.dir, name)).catch(() => {});
    return ready;
  });
  await started;
  const stranger = open();
  await until("it is past the wallet's round", async () => (await stranger.latest()).header.round > first.round + 4);

  const rival = local.sign(first.spend.source, sdk.hashOf("spent twice"));
  await assert.rejects(open({ sent }).spend(rival), sdk.ForkError);
  await until("rounds stop", async () => (await open().status()).paused);
});
