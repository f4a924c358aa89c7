import type { Gateway } from "../carriers/gateway.js";
import { Place } from "../machine/memory.js";

/** A client that has left its first gateway, its home, asks after it every one to two of these. */
const HOME_EVERY_MS = 15_000;

/** Which gateway to try first. It stays with one for as long as that one answers, and goes home once home is fit. */
export class Rotation extends Place {
  /** Shuffled, so that the clients of a lost gateway do not all land on one other. The first is home. */
  readonly gateways: readonly Gateway[];
  #askHomeAt = 0;

  constructor(gateways: readonly Gateway[]) {
    super(gateways.length);
    if (gateways.length === 0) throw new TypeError("no gateways: list their URLs in the network file");
    const drawn = gateways.map((gateway) => ({ gateway, lot: Math.random() }));
    this.gateways = drawn.sort((a, b) => a.lot - b.lot).map(({ gateway }) => gateway);
  }

  at(place: number): Gateway {
    return this.gateways[place % this.count] as Gateway;
  }

  /** Returns where a request starts. Now and then it also asks after home, which delays no request. */
  start(): Gateway {
    if (this.current !== 0 && performance.now() > this.#askHomeAt) void this.#askHome();
    return this.at(this.current);
  }

  /** Moves on from a gateway that failed, and returns the next. */
  after(failed: Gateway): Gateway {
    const place = this.gateways.indexOf(failed);
    this.move(place, place + 1);
    return this.at(place + 1);
  }

  override move(from: number, to: number): boolean {
    if (from === this.current) this.#putOffAsking();
    return super.move(from, to);
  }

  async #askHome(): Promise<void> {
    this.#putOffAsking();
    if (await this.at(0).fit()) this.current = 0;
  }

  #putOffAsking(): void {
    this.#askHomeAt = performance.now() + HOME_EVERY_MS * (1 + Math.random());
  }
}
