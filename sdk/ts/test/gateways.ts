// Gateways without sockets, which answer truly from a chain until a test has them do otherwise. They need a simulated clock.

import { create, type DescMessage, fromBinary, type MessageInitShape, toBinary } from "@bufbuild/protobuf";
import { type Streamed, streamed } from "../src/carriers/carrier.js";
import * as pb from "../src/generated/keelstone/v1/keelstone_pb.js";
import * as sdk from "../src/index.js";
import { unlessAborted } from "../src/time.js";
import { Reader } from "../src/verify/bytes.js";
import { HELD_HASH_BYTES, headerHash, readCheckpoint } from "../src/verify/checkpoint.js";
import type { Chain } from "./chain.js";
import { sleep } from "./clock.js";
import { network } from "./vectors.js";

export type Answer = Omit<MessageInitShape<typeof pb.StreamAnswerSchema>, "$typeName">;

export function respond<T extends DescMessage>(schema: T, message: MessageInitShape<T>): Response {
  return new Response(toBinary(schema, create(schema, message)), { headers: { "Content-Type": "application/proto" } });
}

/** A WebSocket that opens at once. `serve` is given each message's requests, and what answers them or hangs up. */
export function fakeSocket(
  serve: (requests: pb.StreamRequest[], reply: (answers: Answer[]) => void, hangUp: () => void) => void,
  close = () => {},
): sdk.Socket {
  const fire = (handler: unknown, event = {}) => setTimeout(() => (handler as (event: object) => void)(event));
  const reply = (answers: Answer[]) => {
    const response = create(pb.ExchangeResponseSchema, { answers });
    fire(socket.onmessage, { data: toBinary(pb.ExchangeResponseSchema, response).buffer });
  };
  const send = (message: unknown) =>
    serve(fromBinary(pb.ExchangeRequestSchema, message as Uint8Array).requests, reply, () => fire(socket.onclose));
  const socket = { send, close } as sdk.Socket;
  queueMicrotask(() => fire(socket.onopen));
  return socket;
}

const owner = new sdk.OwnerKey(new Uint8Array(32).fill(7));

/** A spend of the state with this name, and that state's ID. */
export function spendOf(name: string, options: sdk.SignOptions = {}) {
  const spend = owner.sign(network.id, sdk.hashOf(name), sdk.hashOf("payload"), options);
  return { spend, id: sdk.stateId(spend.owner, spend.source) };
}

export class FakeGateway {
  chain: Chain;
  /** The name of each call over HTTPS, and of each spend and lookup by any carrier. */
  readonly calls: string[] = [];
  readonly witnessed: pb.WitnessRequest[] = [];
  readonly nonces: string[] = [];
  /** Calls that fail with this Connect code. */
  readonly failing = new Map<string, "not_found" | "unavailable">();
  onSpend = async (spend: sdk.Spend): Promise<Answer> => this.certify(spend);
  onLookup = async (stateId: sdk.Hash, nonce?: Uint8Array): Promise<Answer> => this.lookUp(stateId, nonce);
  onConsistency = (from: number, to: number) => this.chain.consistency(from, to);
  /** What it says of the round that a request names. */
  onHeld = (round: number): Uint8Array | undefined => {
    if (round === 0 || round > this.chain.newest) return undefined;
    const { header } = Reader.whole(this.chain.checkpoint(round), "checkpoint", readCheckpoint);
    return sdk.fromHex(headerHash(header)).slice(0, HELD_HASH_BYTES);
  };
  #waiting = 0;

  constructor(chain: Chain) {
    this.chain = chain;
  }

  count(call: string): number {
    return this.calls.filter((name) => name === call).length;
  }

  certify(spend: sdk.Spend): Answer {
    const id = sdk.stateId(spend.owner, spend.source);
    if (!this.chain.leaf(id)) this.chain.bind(id, spend.payload);
    return { ...this.lookUp(id), outcome: pb.Outcome.CERTIFIED };
  }

  lookUp(stateId: sdk.Hash, nonce?: Uint8Array, round = this.chain.newest): Answer {
    const { chain } = this;
    const proven = {
      proof: chain.proof(stateId, round),
      checkpoint: chain.checkpoint(round),
      asOfRound: BigInt(round),
    };
    if (chain.leaf(stateId, round)) return { ...proven, outcome: pb.Outcome.SPENT };
    if (!nonce?.length) return { ...proven, outcome: pb.Outcome.UNSPENT };
    const { confirmation, paths } = chain.confirm([nonce, new Uint8Array(16).fill(1)]);
    return { ...proven, outcome: pb.Outcome.UNSPENT, confirmation, noncePath: paths[0] };
  }

  async answer(request: Streamed): Promise<Answer> {
    const answer = await this.#answer(request);
    return { heldHash: answer.checkpoint && this.onHeld(Number(request.heldRound ?? 0)), ...answer };
  }

  #newest(heldRound: bigint) {
    return { checkpoint: this.chain.checkpoint(), heldHash: this.onHeld(Number(heldRound)) };
  }

  async #answer(request: Streamed): Promise<Answer> {
    if (!("stateId" in request)) {
      this.calls.push("Spend");
      this.#waiting++;
      return this.onSpend(sdk.parseSpend(request.spend)).finally(() => this.#waiting--);
    }
    // A call that is long overdue asks this.
    if (this.#waiting > 0 && !request.nonce?.length) return { outcome: pb.Outcome.UNSPENT, pending: true };
    this.calls.push("Lookup");
    this.nonces.push(sdk.toHex(request.nonce ?? new Uint8Array()));
    return this.onLookup(sdk.toHex(request.stateId), request.nonce);
  }

  async fetch(method: string, body: Uint8Array): Promise<Response> {
    if (method === "ping") return new Response(null, { status: 204 });
    if (method === "Spend") {
      const { lastRound, heldRound, ...spend } = fromBinary(pb.SpendRequestSchema, body);
      const packed = sdk.encodeSpend({ ...spend, lastRound: Number(lastRound) || undefined });
      return respond(pb.AnswerSchema, await this.answer({ spend: packed, heldRound }));
    }
    if (method === "Lookup") {
      const { stateId, minRound, nonce, heldRound } = fromBinary(pb.LookupRequestSchema, body);
      const request = { stateId: sdk.fromHex(stateId), minRound, nonce: sdk.fromHex(nonce), heldRound };
      return respond(pb.AnswerSchema, await this.answer(request));
    }
    this.calls.push(method);
    const code = this.failing.get(method);
    return code ? failure(code) : this.#read(method, body);
  }

  async #read(method: string, body: Uint8Array): Promise<Response> {
    const { chain } = this;
    switch (method) {
      case "Status": {
        const { heldRound } = fromBinary(pb.StatusRequestSchema, body);
        return respond(pb.StatusResponseSchema, { latest: this.#newest(heldRound) });
      }
      case "GetHandovers":
        return respond(pb.GetHandoversResponseSchema, { handovers: chain.handovers });
      case "GetRound": {
        const { round, heldRound } = fromBinary(pb.GetRoundRequestSchema, body);
        if (round === undefined) return respond(pb.RoundSchema, this.#newest(heldRound));
        return respond(pb.RoundSchema, { checkpoint: chain.checkpoint(Number(round)) });
      }
      case "Consistency": {
        const { from, to } = fromBinary(pb.ConsistencyRequestSchema, body);
        if (to > chain.newest) return failure("not_found");
        await sleep(10);
        return respond(pb.ConsistencyResponseSchema, { proof: this.onConsistency(Number(from), Number(to)) });
      }
      case "Witness":
        this.witnessed.push(fromBinary(pb.WitnessRequestSchema, body));
        return respond(pb.WitnessResponseSchema, {});
      default:
        return this.#prove(fromBinary(pb.ProveRequestSchema, body));
    }
  }

  /** Of one state. */
  async #prove({ stateIds: [stateId = ""], nonce, heldRound }: pb.ProveRequest): Promise<Response> {
    const { checkpoint, proof, confirmation, noncePath, failure } = await this.onLookup(stateId, sdk.fromHex(nonce));
    if (!checkpoint || !proof) return respond(pb.ProveResponseSchema, { failure });
    const verifier = new sdk.Verifier(network);
    verifier.learnAll(this.chain.handovers);
    const states = [verifier.claimedCheckpoint(checkpoint).state(stateId, proof, { maxAgeMs: Infinity })];
    const [bundle, heldHash] = [sdk.encodeBundle({ states }), this.onHeld(Number(heldRound))];
    return respond(pb.ProveResponseSchema, { bundle, confirmation, noncePath, heldHash });
  }
}

const failure = (code: string) => Response.json({ code }, { status: code === "not_found" ? 404 : 503 });

export const CARRIERS = ["https", "datagram", "stream"] as const;

/** A client of these gateways, and what sends its spends and lookups by this carrier. It starts at the first gateway. */
export function connect(
  carrier: (typeof CARRIERS)[number],
  gateways: FakeGateway[],
  options: sdk.ClientOptions = {},
  sendsOnce = true,
  otherwise: Partial<sdk.Platform> = {},
) {
  const at = (url: unknown) => gateways[Number(new URL(String(url)).port) - 1] as FakeGateway;
  const platform: sdk.Platform = {
    fetch: (url, init) =>
      unlessAborted(
        at(url).fetch(String(url).replace(/.*\//, ""), init?.body as Uint8Array),
        init?.signal as AbortSignal,
      ),
    openSocket: (url) =>
      fakeSocket((requests, reply) => {
        if (requests.length === 0) reply([]);
        for (const { tag, spend, ...lookup } of requests) {
          void at(url)
            .answer(spend.length > 0 ? { spend, heldRound: lookup.heldRound } : lookup)
            .then((answer) => reply([{ ...answer, tag }]));
        }
      }),
    datagrams({ url }, errand) {
      const { report } = errand;
      report({ kind: "ready", roundTripMs: 10 });
      const tell = (answer: Answer) => report({ kind: "reply", reply: create(pb.StreamAnswerSchema, answer) });
      const send = () => void at(url).answer(streamed(errand)).then(tell);
      return { send, repeat: () => report({ kind: "notice", expectMs: 1000, acceptance: undefined }) };
    },
    neverSent: () => false,
    sendsOnce,
    close() {},
    ...otherwise,
  };
  const urls = gateways.map((_, i) => `http://127.0.0.1:${i + 1}`);
  const calls = carrier === "datagram" ? carrier : "https";
  // Equal lots leave the gateways in their order.
  const { random } = Math;
  Math.random = () => 0;
  const client = new sdk.Client(network, { platform, gateways: urls, calls, ...options });
  const via = carrier === "stream" ? client.stream() : client;
  Math.random = random;
  return { client, via };
}
