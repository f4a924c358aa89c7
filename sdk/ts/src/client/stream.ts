import type { Errand } from "../carriers/carrier.js";
import type { Gateway } from "../carriers/gateway.js";
import { Link } from "../carriers/link.js";
import type { Hash } from "../verify/bytes.js";
import type { Spend } from "../verify/spend.js";
import { Courier, type Shared } from "./courier.js";
import type { CallOptions, LookupOptions } from "./options.js";
import { Pending } from "./pending.js";
import type { Accepted, LookupResult, SpendResult } from "./result.js";
import { Rotation } from "./rotation.js";

/** The most that a gateway holds for one stream. */
const DEFAULT_MAX_PENDING = 1 << 15;

export interface StreamOptions {
  /** Bounds the requests that have no outcome yet. */
  readonly maxPending?: number;
}

export interface StreamSpendOptions extends CallOptions {
  /** Called at most once, when the spend is stored but not yet certified. */
  readonly onAccepted?: (accepted: Accepted) => void;
}

/** The stream did not take a request, because it is closed or too many are pending. Nothing was sent. */
export class NotTakenError extends Error {
  override name = "NotTakenError";
}

/** Many spends and lookups over one WebSocket. It connects when first used, and fails over as single calls do. */
export class Stream {
  readonly #courier: Courier;
  /** One with an earlier token lasts only until its tries have ended. */
  #links: { gateway: Gateway; link: Link }[] = [];
  readonly #pending = new Pending();
  readonly #maxPending: number;
  #closed = false;

  constructor(shared: Shared, gateways: readonly Gateway[], options: StreamOptions) {
    this.#maxPending = options.maxPending ?? DEFAULT_MAX_PENDING;
    const rotation = new Rotation(gateways);
    const stream = (gateway: Gateway, errand: Errand) => {
      let link = this.#linkTo(gateway);
      if (!link) {
        const wanted = () => this.#linkTo(rotation.at(rotation.current)) === added;
        const added: Link = new Link(gateway, wanted, () => {
          // A spare link is opened when the path is slow, which another handshake would make worse.
          if (!this.#links.some(({ link }) => link !== added && link.up)) void shared.trust.checkOn(gateway);
        });
        this.#links = [{ gateway, link: added }, ...this.#links.filter((other) => !other.link.closed)];
        link = added;
      }
      return link.open(errand);
    };
    this.#courier = new Courier(shared, rotation, { stream });
  }

  get closed(): boolean {
    return this.#closed;
  }

  /** As Client.spend. */
  spend(spend: Spend, options: StreamSpendOptions = {}): Promise<SpendResult> {
    return this.#take(options, (o) => this.#courier.spend(spend, o, o.onAccepted));
  }

  /** As Client.lookup. */
  lookup(stateId: Hash, options: LookupOptions = {}): Promise<LookupResult> {
    return this.#take(options, (o) => this.#courier.lookup(stateId, o));
  }

  /** Ends the stream. Each pending spend reports the outcome that stands, which is "unknown" if it was sent. */
  close(): void {
    this.#closed = true;
    this.#pending.abort(new Error("the stream was closed"));
    for (const { link } of this.#links) link.close();
  }

  #linkTo(gateway: Gateway): Link | undefined {
    return this.#links.find((l) => l.gateway === gateway && !l.link.closed && l.link.token === gateway.token)?.link;
  }

  async #take<O extends CallOptions, T>(options: O, work: (options: O) => Promise<T>): Promise<T> {
    if (this.#closed) throw new NotTakenError("the stream is closed");
    if (this.#pending.size >= this.#maxPending) {
      throw new NotTakenError("too many requests are pending on this stream; wait for some results");
    }
    return this.#pending.run(options, work);
  }
}
