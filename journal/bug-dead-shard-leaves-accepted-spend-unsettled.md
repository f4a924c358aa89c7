# A dead shard leaves its accepted spends with no outcome

**Open. Found by** the tester of the core's known limits, a model, and the strict scenario *shard-down-past-deadline*.

**How it shows.** A shard's replicas are killed just after a spend is accepted. At the deadline `keelstone spend` says *unknown*.

**Cause.** *Expired* needs a proof that the state is unspent at the deadline, and only the shard can make one.

**The attempt.** The leader sent an absence proof ahead of each acceptance, up to 5,000 spends a second. Seats kept 32 MiB of each shard's checked
witnesses, and at the deadline carried that proof through them. The result was an ordinary state proof, so no client changed. It worked: the first
case ended *expired*, the strict scenario passed on two seeds, and a new theme of the simulation passed on 40.

**Why it is not in.** Its messages change the simulated load's random draws. Seed 1 then misses targets of `slow-committee-in-400-mib` and
`committee-stands-still-near-peak`. Without the change, those were missed on 1 seed of 8 and 3 of 12, and with it on 2 of 8 and 3 of 12.
The first is the known shortage of memory. The second is a gateway that takes its catching up, and its clients' repeats, for an overload.
Counting its queued answers too did not end that. To pass, the list of known misses would have had to excuse seed 1.

It would also have left spends *unknown* at higher loads, if their gateway is lost too, or if no one seat has every step.

**Weighed on paper, and rejected.** Signatures on the acceptance show that an entry missed its round, but not that the state is unspent: a lying
leader could have a certified spend called expired. Holding the rounds until the shard is back would let one dead shard stop all the others.

**Test.** `dead-shard-leaves-accepted-spend-unsettled`, which is expected to fail.
