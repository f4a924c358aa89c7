import type { Gateway } from "../carriers/gateway.js";

/** A client that has left its first gateway, its home, asks after it every one to two of these. */
const HOME_EVERY_MS = 15_000;

/** Which gateway to try first. It stays with one for as long as that one answers, and goes home once home is fit. */
export class Rotation {
  /** Shuffled, so that the clients of a lost gateway do not all land on one other. The first is home. */
  readonly gateways: readonly Gateway[];
  #current = 0;
  #askHomeAt = 0;

  constructor(gateways: readonly Gateway[]) {
    if (gateways.length === 0) throw new TypeError("no gateways: list their URLs in the network file");
    const drawn = gateways.map((gateway) => ({ gateway, lot: Math.random() }));
    this.gateways = drawn.sort((a, b) => a.lot - b.lot).map(({ gateway }) => gateway);
  }

  get current(): Gateway {
    return this.gateways[this.#current] as Gateway;
  }

  /** Returns where a request starts. Now and then it also asks after home, which delays no request. */
  start(): Gateway {
    if (this.#current !== 0 && performance.now() > this.#askHomeAt) void this.#askHome();
    return this.current;
  }

  /** The other gateways, in the order in which they follow this one. */
  others(gateway: Gateway): Gateway[] {
    const index = this.gateways.indexOf(gateway);
    return [...this.gateways.slice(index + 1), ...this.gateways.slice(0, index)];
  }

  /** Moves on from a gateway that failed, and returns the next. */
  after(failed: Gateway): Gateway {
    const next = this.others(failed)[0] ?? failed;
    this.move(failed, next);
    return next;
  }

  /** Many failures of one gateway move the rotation once. */
  move(failed: Gateway, to: Gateway): void {
    if (failed !== this.current) return;
    this.#current = this.gateways.indexOf(to);
    this.#putOffAsking();
  }

  async #askHome(): Promise<void> {
    this.#putOffAsking();
    if (await this.gateways[0]?.fit()) this.#current = 0;
  }

  #putOffAsking(): void {
    this.#askHomeAt = performance.now() + HOME_EVERY_MS * (1 + Math.random());
  }
}
