# A seat of many machines

**Decision.** A seat is one voter and any number of checkers. The voter shares the shards among them and licenses their keys. Leaders send to a checker directly, and learn which from the
answer to the Echo that they already sent. With none approved, the voter checks for itself.

## The problem

One machine for each seat took in 710 B and checked a signature for every spend, and twelve shards stopped near 650,000 a second ([scale-out](scale-out.md)). Whether its link or its cores bound
first was not measured apart: checkers divide both.

## What was chosen, and why

| Question | Options | Choice |
|---|---|---|
| Which key attests | The checker's roster key; a second one | A second. The network's operator makes roster keys, so the first needs a round trip of 42 public keys before `init`, and is unsafe if that is skipped. `approve` always makes a new key, as one in the folder may be planted |
| How voters know a checker | A list in the roster or the rounds; a licence with each attestation | The licence. Nothing has to spread first, and the verifier stays a pure function |
| What a licence covers | One shard's range; a set of subtrees | A set: one for each checker, however its shards lie. It has no first round, since earlier ones are certified. Its last is counted from a verified round, as the *settled* one is the sequencer's word |
| Checking 48 shards' evidence | Singly; a cache of licences; one batch | A batch: 0.42 to 0.67 ms a round, 3.3 to 3.5 without IFMA, against 11.5 to 12.5 singly (`BenchmarkRoundOf48Shards`, three runs on a busy machine). A cache would save a ninth of that |
| If all of a seat's checkers are down | The voter stands in; the seat attests nothing | Nothing. A voter of two cores would lose its votes and marks too |
| A shard's home | Its number modulo the checkers; its first subtree | The subtree. 48 shards have 5, 5 and 6 subtrees by turns, so the first gives two of six checkers a fifth more than the rest |
| Marks | 200 a second for each shard | That is 9,600 at every voter with 48 shards. They are now spaced to keep all to 2,500, which delays acceptance by up to 19 ms there |
| Who finds a slow checker | Its own queue; a probe; the leader | The leader. The other two miss a bad link, a wrong signature and silence |

## Slow checkers: four drafts

The storm of theme 15 found the first three failures, and a review the rest.

| Draft | What happened |
|---|---|
| After 1.5 s of complaints, the checker rests for a minute, unless over half would | With five seats, a round waited 2 s for each bad checker, and every replica was tried as leader meanwhile. 2 of 480 seeds refused too much |
| Rest at once for a lag of 400 ms | Worse: 8 of 500, six with expiries. The successor was refused entries that the seat had just been sent, so it looked slow too, the load was blamed, and the bad one worked on |
| A clean sheet for the successor, and blame that doubles from 1 s | 1 of 600: with 500 ms rounds a slice ended before the lag was long. What a seat owes now outlives the slice. Then 0 of 900, but a review showed that one lying replica could rest half of every seat for good |
| A complaint moves only its own shard | Simpler, and no spend of 80,538 was unserved. But a liar that attests first made all honest checkers look slow, and one came to have 13 shards for 8. The third seat now sets the pace, and short lags move only a quarter of a share |

The same review found that unused licences could pad an offer until no Prepare could be sent, and that a read-only folder lost its approvals.

## On real processes

One shared 32-core machine. Four shards and two checkers a seat at 5,000 a second, losing two whole seats and then a checker in each of three others: p99 1,085 ms, longest 1,298, none refused (one run).
With 48 shards of three replicas and 42 checkers, idle, a voter and the sequencer each used 0.2 cores, mostly in system calls. Two loaded runs of 48 shards there starved every process, and show nothing.

## On real machines

Twelve machines, eight shards, two checkers a seat, 50,000 a second. Two whole seats were frozen at 15 s, and a checker in each of three others at 35 s. The first showed in no second's p99, and the second made one 1,490 ms. Nothing was refused.
Only those three seats moved shards. A voter used 0.24 to 0.37 cores, and a checker 0.22 to 0.31. The 2,000,000 a second that checkers were built for is untried, for want of machines.

## What is left

- A bad checker is tried again by giving it work. If its seat is one of only five, each try holds a round up for about 0.7 s, and may move a lead.
- A bad checker that no quiet shard waits for is not noticed until one does.
- Adding a checker moves about half of that seat's shards at once.
- `checkers.json` has no counter, so an old copy brings back a withdrawn key.
- The sequencer encodes each certified round once for every receiver, some 200 times with 48 shards.
