# The certification protocol

**Decision.** Two phases under ballots, with no leader among the certifiers. The voting rules are one pure state machine
(`internal/consensus/ballot/voter.go`), and the tests search that code, not a model of it.

## The problem

One signature a round is the obvious design, and it cannot survive a failed attempt. If three certifiers sign a header and
the sequencer dies, no other header can get five votes unless they may sign twice, and if they may, two liars make two
certificates. The header itself may be impossible to finish, because its slices died with the sequencer. So a vote must be
revocable until it is known that it cannot have made a certificate, and that takes a second phase. This was argued, not
built.

The price is one more round trip and sync, plus a mark in shard 0's log between the phases. Mean times over 14 rounds at
500 spends a second, 2 shards, on real processes, with the 32-core machine overloaded by other work (load average about 50):

| Gather | Prepare | Mark | Commit | Close to certificate |
|---|---|---|---|---|
| 11.2 ms | 12.7 ms | 20.5 ms | 8.4 ms | 52.8 ms |

The mark is the dearest, being two syncs in a row. It could overlap with Commit only by giving up the defence against a
restored certifier (`TestTheLogStopsTwoLiarsAndARestoredCertifierFromForking`), so it stays.

## Searching the real code

A model can be right while the code is wrong. The voter is a pure function, so the search calls it once for each (state,
message), with real signatures, and then runs on the table of answers. That is why it needs no fake cryptography: 25
million states took 1.2 million calls.

What makes it finite in practice: certifiers are interchangeable; signers are forgotten once a statement has a quorum;
executions are reordered to run ballot by ballot, and Prepares before Commits. The last two rest on reading the code. The
bounds marked `i` do without the second of them, and the first is not checked that way.

| Ballots x rounds | States | One core, busy machine | Result |
|---|---|---|---|
| 2x2 | 208,972 | 2.3 s | No fork |
| 4x1 | 53,872 | 1.4 s | No fork |
| 2x2i | 7,360,066 | 115 s | No fork |
| 3x2 | 24,987,114 | 276 s | No fork |
| 2x3 | not known | Stopped after 600 s, at 4.4 GB | None |

To show that the search can fail, rules have to come out. Switches in the voter would have put ways to turn safety off
into the product. Instead the test cuts the rule from the source and compiles with `go test -overlay`. I expected that to be
too slow for every run. It takes 0.6 s a rule.

| Rule removed | Bounds | States until the fork |
|---|---|---|
| One ballot a certificate | 4x1 | 51,877 |
| Each of the other ten: first header, parent check, rank by ballot, rank by round, promise, Commit of ballot b, skip within ballot b, forward-only tips, one first header, locking | 1x1 to 3x1 and 2x2 | 27 to 822 |

The attack on mixed-ballot certificates that the search finds uses four ballots, as does the scripted one. That
is why 4x1 is among the quick bounds.

A wiped certifier is not rescued by asking its peers: they may hold no lock yet. `TestAWipedCertifierCountsAsAFault` keeps
that fork on record, with two liars and a lying sequencer, so that nobody claims more.

## Holes in history

No test found a fork. What went wrong was subtler: a round can be certified, built upon, and then have no
certificate anywhere. A prepare certificate carries its uncertified ancestors so that one Commit certifies them all. Once a
later one leaves a round out, nobody can certify that round again. Three ways to lose it:

| How | Found by | Fix |
|---|---|---|
| A liar returns a valid lock with its ancestors stripped, and it is the highest | Thinking about what the votes cover | A base must link down to the newest certified round. Otherwise that status is passed over |
| Certifiers hear of a handover and leave the epoch. The sequencer dies before the certificates up to it are marked | The same | A handover alone is marked before it is announced |
| A announces a round and dies before logging it. B has heard of it, so leaves it out, and dies. C has not heard of it. Rounds stop for good | Seed 277 of `TestRandomFaults`, the one failure in 1,500 | A new sequencer logs the last three certificates again unless the log shows its newest (d3649e3) |

With the fix, 3,000 seeds pass. I had argued that logging each certificate ahead of the next prepare certificate was enough. It is, within one term. The
argument forgot that a sequencer also learns certificates from outside the log.

## Smaller choices

- **The artificial delay holds back Commit, not Prepare.** Prepare and the mark then run inside the delay, and the
  certificate comes within 20 ms of it in simulation. I expected a new sequencer to keep that pace. It cannot: its first
  header must be the highest prepared one, whose Commit certifies all three rounds in flight at once, so the older two wait
  for the newest. Certifying early would break the flag's meaning, so they wait.
- **A slice is named by its roots, and confirmed with its count.** At first certifiers confirmed only the name. A shard that
  reported a wrong leaf count then got into every header, and every header was refused, so one shard stopped all of them
  (fixed in 51ae663).
- **Handovers wait for five approvals,** which ride on every vote. Proposing as soon as the roster changes would cost a
  timeout whenever exactly two certifiers have yet to approve: too few to refuse, and with the newcomer's seat empty, too
  many to pass.
- **Checks wait in the certifier's own queues,** not in goroutines, so that stale ones can be dropped. After a pause of 11
  rounds of 1,100 spends, it checks at most the two batches that its two workers had in hand before it votes again.
- **A lying sequencer can stall rounds.** `sequencer.two-roots` fired three times on real processes, with two liars: no
  wrong answer, and a p99 of 15 s from the timeouts. Certifiers could refuse a rival outright and end the attempt sooner,
  but a lying sequencer would not listen.
