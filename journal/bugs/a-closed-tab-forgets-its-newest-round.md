# A closed tab forgot its newest round

**Found by** the clients' tester (a model). A reloaded page took answers from a network that had gone back.

**Cause.** TypeScript skipped a save within 5 s of the last, and set no timer. Go has one.

**Fix.** A timer. Its first form also put off the next save, which an existing test caught.

**Test.** "a round that came just after a save is saved too, with no close" failed before. **Cost.** Up to two saves in 5 s.
