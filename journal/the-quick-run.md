# The quick run

`go test ./...` took 80 minutes on 2 cores, or 6,770 processor seconds, so a newcomer would not run it. [Making each test cheaper](quick-tests.md) had already missed its aim by far. The aim now was 15 minutes from a cold build cache, with no case lost from CI.

**One run took 12 min 34 s, and 1,419 processor seconds**, on 2 cores of a crowded machine, without root. About 5,000 tests and subtests ran. One failed, which also failed before this change.

## The switch

| Option | Verdict |
|---|---|
| `-short` | The wrong way round: the plain command stays slow |
| A flag such as `-all` | `go test ./...` refuses a flag that any one package lacks |
| A build tag | Slow tests would move to files of their own, which the default build would not even compile |
| An environment variable | It was the first plan. Every command that names a test would have to set it, or pass by a skip: the planted bugs, the known issues, the manual's and three stages of CI. And Go's test cache records only the variables that are read after `m.Run` begins, while a package's list is applied before |
| **Any `-run` pattern, or a package's own flag** | Chosen. Whoever names a test gets all of it, so those commands needed no change. The cache already keys on `-run`. The cost is that `-run .` is not what a reader expects to matter, so each skip says so |

None of the others was built.

## What to leave out

Each test of 44 packages was run in a process of its own, and stopped at five processor seconds. We had guessed that trimming the seven heaviest packages would do. But the build takes 445 s and the other packages about 850, which would have left those seven about 100. So a few tests of `voucher`, `client` and the leaf store are left out too.

| Package | Before, in processor seconds | The quick run has |
|---|---|---|
| `test/sim` | 1,520 | One seed of each theme, at about 2 s each, and four plain seeds. No regression seeds |
| `internal/cli` | 1,090 | Ten named tests that start nodes, and those that need none |
| `internal/shard` | 910 | The 196 of 272 tests that take under 2 s. Together they take 119 s |
| `test/e2e` | 820 | Five networks, two of them on real processes |
| `test/sim/load` | 470 | Three of 87 scenarios |
| `ops/rollback` | 360 | One seed of each story, and not the nine slowest other tests |
| `datagramserver` | 290 | All but five tests |

For `internal/shard`, a skip in the helper that builds the network was the smaller change. It would have dropped most of 157 tests that take under a second, and 63 s together. A list of slow tests keeps those, and lets a new test run by default. That is also its weakness: the run grows until somebody lists the new slow ones. To find them, sort the output of `go test -json` by `Elapsed`.

The lists hold names, and a test in `test/quick` fails if one no longer exists.

## CI

`.ci/run` does the quick run first, and then every case with `-run .`, in the same stages as before. The quick run does not share the cores with those stages, as they have tests on the wall clock. Within it, the packages that start real nodes get the cores first.

Running every case before and after would have taken four processor hours. So we compared dry runs. An overlay on package `testing` ended each test where it began, or each parallel subtest once it had its name. For every changed package, the plain command before and `-run .` after started the same 2,689 tests and subtests, which include the seeds and scenarios of each changed loop.
