// 8 MiB, which mistake one new spend in 2,000 for an old one after 4 million, and one in 20 after 10 million.
const BITS = 2 ** 26;
const PROBES = 8;

/** A Bloom filter of spends, each a state ID and then a payload. It takes no memory while it is empty. */
export class Filter {
  #bits: Uint8Array | undefined;

  add(spend: string): void {
    this.#bits ??= new Uint8Array(BITS / 8);
    for (const place of placesOf(spend)) this.#bits[place >> 3] = (this.#bits[place >> 3] ?? 0) | (1 << (place & 7));
  }

  /** It may be wrong to say so, but never to deny it. */
  has(spend: string): boolean {
    return placesOf(spend).every((place) => (this.#bits?.[place >> 3] ?? 0) & (1 << (place & 7)));
  }
}

function placesOf(spend: string): number[] {
  const word = (at: number) => Number.parseInt(spend.slice(at, at + 8), 16);
  const [first, step] = [word(0) ^ word(64), (word(8) ^ word(72)) | 1];
  return Array.from({ length: PROBES }, (_, i) => (first + i * step) & (BITS - 1));
}
