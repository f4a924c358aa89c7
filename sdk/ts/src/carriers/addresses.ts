// A gateway's name may have several addresses, of which some are silent. This file needs Node.

import type { Socket } from "node:net";
import type { buildConnector } from "undici";
import { type Found, systemNames } from "./names.js";

/** How long one address may take to connect before the next is tried beside it, as in RFC 8305. */
const NEXT_ADDRESS_MS = 250;

/** Finds a host's addresses, and remembers which of them last answered. */
export class Addresses {
  readonly #resolve: (host: string) => Promise<Found>;
  readonly #answered = new Map<string, string>();

  constructor(resolve = (host: string) => systemNames.lookUp(host)) {
    this.#resolve = resolve;
  }

  /** In the order to try them: the one that last answered, and then IPv4 and IPv6 by turns, as either may be cut off. */
  async of(host: string): Promise<string[]> {
    const found = await this.#resolve(host);
    const counted = (family: number, before: number) =>
      found.slice(0, before).filter((a) => a.family === family).length;
    const ranked = found.map(({ address, family }, i) => ({
      address,
      rank: address === this.#answered.get(host) ? -1 : 2 * counted(family, i) + (family === 4 ? 0 : 1),
    }));
    return ranked.sort((a, b) => a.rank - b.rank).map(({ address }) => address);
  }

  noteAnswer(host: string, address: string): void {
    this.#answered.set(host, address);
  }

  /**
   * Makes a connector try each address, and keep the first to finish its handshake. Node's own search would hang up on
   * a slow address to try the next, and would stay with one that takes the connection and then says nothing.
   * It dials no more once `closed` aborts, as Node connects even with a signal that has already aborted.
   */
  racing(connect: buildConnector.connector, closed?: AbortSignal): buildConnector.connector {
    return (options, done) => {
      const race = (addresses: string[]) => {
        const sockets: Socket[] = [];
        let timer: NodeJS.Timeout | undefined;
        let failures = 0;
        let won = false;
        const dialNext = () => {
          clearTimeout(timer);
          const hostname = addresses[sockets.length];
          if (hostname === undefined || closed?.aborted) return;
          timer = setTimeout(dialNext, NEXT_ADDRESS_MS);
          // The certificate is still checked against `options.host`. The connector returns its socket, untyped.
          const dialled: unknown = connect({ ...options, hostname }, (error, socket) => {
            if (won) return;
            if (error) return ++failures === addresses.length ? done(error, null) : dialNext();
            won = true;
            clearTimeout(timer);
            for (const other of sockets) if (other !== socket) other.destroy(new Error("another address answered"));
            this.noteAnswer(options.hostname, hostname);
            done(null, socket);
          });
          sockets.push(dialled as Socket);
        };
        dialNext();
      };
      this.of(options.hostname)
        .then(race)
        .catch((error) => done(error, null));
    };
  }
}
