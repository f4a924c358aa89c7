# A restarted replica called a whole archive damaged

**Found by** the tester of the system's reports (a model).

**How it showed.** About one restart in twenty, in a network's first seconds, counted holes in an untouched archive, and `status` said `damaged`.

**Cause.** The archiver takes each applied round from a timer. Real timers that were due together reached the loop in any order, so its newest round went back, and a sweep compared the runs up to round 8 with its own leaves up to round 7. The simulation runs timers in order, and so could never show it.

**Fix.** A real loop now runs its timers in the order in which they are due, as the simulation does (`loop/timers.go`). That also covers whatever else leans on it, such as the callbacks that are put off with `After(0)`.

**Test.** `TestTimersThatAreDueTogetherRunInTheOrderOfTheirSetting`.

**Cost.** A lock and a sorted insertion for each timer. Not measured.
