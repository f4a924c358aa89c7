// A program for exit.test.ts. It starts requests, closes when its input ends, and fails if Node does not then exit.

import { once } from "node:events";
import { Client, hashOf } from "../src/node.js";
import { network } from "./vectors.js";

const [gateway = "", closed] = process.argv.slice(2);
const id = hashOf("nobody's");

/** Returns what closes them. */
function startRequests(): () => Promise<unknown> {
  const client = new Client(network, { gateways: [gateway] });
  const stream = client.stream();
  const calls = closed === "client" ? [client.lookup(id), client.latest(), client.watchRounds(0).next()] : [];
  const ended = Promise.allSettled([stream.lookup(id), ...calls]);
  return () => {
    (closed === "client" ? client : stream).close();
    return ended;
  };
}

const close = startRequests();
await once(process.stdin.resume(), "end");
setTimeout(() => {
  throw new Error(`Node is kept running by ${process.getActiveResourcesInfo()}`);
}, 1500).unref();
await close();
await startRequests()(); // before any of them has a socket
