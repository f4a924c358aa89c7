import { install } from "@sinonjs/fake-timers";

const STEP_MS = 100;
const LONGEST_MS = 600_000;

export function sleep(ms: number): Promise<void> {
  return new Promise((resolve) => setTimeout(resolve, ms));
}

/** Runs a test that does no I/O on a simulated clock, so that its times do not depend on the machine. */
export async function simulated(test: () => Promise<void>): Promise<void> {
  const clock = install({ toFake: ["setTimeout", "clearTimeout", "setInterval", "clearInterval", "performance"] });
  try {
    let ended = false;
    const end = () => (ended = true);
    const running = test();
    running.then(end, end);
    while (!ended) {
      if (clock.now > LONGEST_MS) throw new Error(`still waiting after ${LONGEST_MS} ms of simulated time`);
      await clock.tickAsync(STEP_MS);
    }
    await running;
  } finally {
    clock.uninstall();
  }
}
