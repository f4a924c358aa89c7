# Tests of whole networks run on a simulated clock

## The problem

`go test ./...` took 80 minutes on 2 cores, and the tests that failed now and then all ran real nodes against the wall clock ([one account](bugs/real-nodes-starved-in-ci.md), [another](bugs/tests-fail-on-a-small-machine.md)). One run at 95182b5c used 5,520 s of processor time, with compiling. Two cores have 2,400 s in 20 minutes. The command line's tests took 1,170 s and the end-to-end tests 1,040 s, of which 44% was the kernel's. `test/sim` and `internal/shard` took 1,000 s each, and are not the subject here.

I had expected those networks to be mostly waiting. They are not: **eleven idle nodes with rounds of 250 ms use three quarters of a core.** One certifier sleeps and wakes 1,600 times a second.

All figures are from 4 cores of a crowded 32-core machine, and are single runs unless it says otherwise. Wall times there mean little.

## The options

| Option | Result |
|---|---|
| Keep processes, and tune their runtime | No gain. Five idle seconds cost 3.9 s of processor time by default, 3.9 with `GOMAXPROCS=2`, 4.1 with 1, 3.6 with `GOGC=100` too, and 4.2 without huge pages |
| Keep processes, each in its own bubble, in step through a hub | Not built. It would keep metrics, fault controls and kills, but also the cost of each process, and every tick would wake them all |
| All tests' networks in one process | Not built. The commands use the working folder, and a node counts on its process's end to free its goroutines, files and mappings |
| **One process for each test, and a goroutine for each program** | Chosen: `test/simhost` |

| Processor seconds | Before | After | Simulated |
|---|---|---|---|
| The command line, which gained tests meanwhile | 1,170 | 565 | 78 tests |
| End to end, which gained a release's data | 1,037 | 704 | 23 tests |
| `client/gate` | 48 | 42 | 23 cases, now each with a network of its own |
| `examples/voucher-go` | 9 | 20 | 13 cases, likewise |

A simulated test takes 3.5 s on average, and an upgrade from an old release 8 s where it took over a minute. Three runs of 94 simulated tests, without root and six at once on the four cores, had no failure. That is the larger gain: their clock stands still while anything works, so no load can make them late.

## How it fits the product

The product has six variables that a test replaces, and no branch for tests: `sockets.Dial` and `Listen`, `udp.Serve`, `process.Start`, and the two syncs in `disk`. Passing a dialler down would have changed the client's public options and every operator's command, and one test to a process makes variables safe. The commands moved to `internal/cli`, since package main cannot be imported.

- **A kill** closes the program's listeners, which are known by the context that it listened with. A node whose admin port fails ends at once, with no yield. It had to learn to close its transport then: otherwise a dead node's links would go on displacing its successor's. It does remove its pid file, and no write is cut short. So tests whose subject is a crash keep real processes. [A review](reviews/the-moved-tests.md) later found that it renewed its stamp too, and made it leave both as a crash does.
- **Writes never block,** and arrive within 250 µs. TLS and HTTP/2 hold mutexes while they write, and a goroutine that waits for a mutex stops the clock. I had expected such mutexes to be most of the work, and met none.
- **Syncs do nothing.** I did not measure that alone. It keeps these tests off the disk that the real ones wait for.
- **Two threads.** Three tests, twice each, took 7.2 and 7.3 s on one, 7.1 and 8.0 on two, and 9.1 and 8.2 on four. On one, goroutines that use files would seldom overlap, and the gate's races would go untested. `GOGC=100` cost 7 to 25% more.

## What failed

- Two rotation tests waited for ever, because the operator looked for a free port on the real machine, and gave a new node the thief's.
- A test that reads a key from a named pipe hung: a wait in the kernel stops the clock. It has real processes again.

## What is left

- **Tests with fault controls, metrics or crashes keep real processes,** and are about four fifths of the end-to-end tests' time. Metrics and controls belong to the process, and the plain test binary has no controls. These tests can still miss a deadline on a starved machine.
- **Their waits still end by the wall clock.** I looked for a sign of progress to go by, and found no general one: rounds and logs go on while a command is stuck, and so does its output. None ran out of patience in two full runs, at a load average of up to 87.
- **Handshakes** were 36% of one simulated rotation, as every exchange opens a connection, and parsing rosters another 17%.

## CI

`.ci/run` ran most stages in turn, so that the real networks had the machine to themselves. It now installs everything first, and then runs eight lists of stages side by side. The simulations, the linter and the cross builds have the lowest priority. The README's command comes last, and finds its results in Go's cache.
