/**
 * Sends a stream's requests in turn, once its token's rate limit has refused one. No gateway says what that
 * rate is, so each second it sends a quarter more than was served, or twice as many if none was refused.
 */
export class Pace {
  /** The turns that come in this second. It is zero while nothing is paced. */
  #rate = 0;
  #began = 0;
  /** Turns are numbered from 1. Those that have passed came before this second. */
  #issued = 0;
  #passed = 0;
  /** Of this second, and of the one before. */
  #served = 0;
  #servedBefore = 0;
  #refused = false;

  noteServed(now: number): void {
    this.#advance(now);
    this.#served++;
  }

  noteRefused(now: number): void {
    this.#advance(now);
    if (this.#rate === 0) [this.#rate, this.#began] = [this.#measured, now];
    this.#refused = true;
  }

  /** Returns when to ask again, or now if the turn has come, and the turn. It draws one if that is zero. */
  wait(now: number, held: number): [at: number, turn: number] {
    this.#advance(now);
    if (this.#rate === 0) return [now, held];
    const turn = held || ++this.#issued;
    const ahead = Math.min(turn - this.#passed, this.#rate);
    return [Math.max(now, this.#began + Math.trunc((ahead * 1000) / this.#rate)), turn];
  }

  /** Begins a new second, if it is time. */
  #advance(now: number): void {
    if (now < this.#began + 1000) return;
    this.#passed = Math.min(this.#passed + this.#rate, this.#issued);
    if (this.#refused) this.#rate = this.#measured;
    else this.#rate = this.#passed === this.#issued ? 0 : 2 * this.#rate;
    [this.#began, this.#served, this.#servedBefore, this.#refused] = [now, 0, this.#served, false];
  }

  /** It takes the better of two seconds, as answers come in bunches. */
  get #measured(): number {
    return 1 + Math.floor((Math.max(this.#served, this.#servedBefore) * 5) / 4);
  }
}
