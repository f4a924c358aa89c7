# Two seconds without a committee overloaded a shard

**Found by** a tester of the peak load, a model.

**How it showed.** At 120,000 spends a second, three certifiers stood still for 2 s. For each such spell, 110,000 to 220,000 spends were then refused as *overloaded*.
The load scenario `committee-stands-still-near-peak` shows the same: 7 to 9% of the next 17 s.

**Causes.** A trace of each verdict showed five.

| What admission saw | What it was |
|---|---|
| A queue of two seconds | The committee's doing. That was excused only once a ballot had failed, and a short stall fails none |
| An old step and an old entry | The same. They had made the bucket shallow by the time that the clients' repeats came |
| A queue that grew for another second or two | Those repeats, the seats' checks and several rounds' proofs, all at once |
| A queue that leapt when a round was sealed short | The sealed spends, which were counted as waiting while their round was built again. This was the miss of `stalls` |
| At a gateway, answers over a round late | Three rounds' proofs. It set a limit below the load that it was then passing on |

Any one of the first four that took the rate to zero for a moment began a flood, and a flood leaves no excuse.

**Fix.** While five seats leave probes unanswered, no stage waits and the queue is excused. It stays excused for as long again, up to five rounds.
Sealed spends are not counted as queued. A gateway sets no limit while only its answers are late and it finishes more requests than come.
The deadline and memory bound what is taken meanwhile, as before, and so does the refusal for want of a quorum.

**Wrong guess.** That excusing the queue during the stall would do. It mended `stalls`, and left the refusals near the peak as they were.

**Tests.** That scenario and `stalls`, and `TestAStallOfTheCommitteeIsNoWaitAndGetsAsLongAgainToCatchUp`.

**Cost.** Spends that were refused now wait, for up to about 6 s in the scenario. A flood that begins just after a stall is seen later, by the stall's length at most.

**On real processes.** The script was scaled to four cores of a busy machine, with two spells, and that settled little. At 14,000 a second one run had no spend refused as *overloaded*.
Another had none after its first spell, and 64,000 from five seconds after its second, which I did not trace. Two more, one at 17,000, refused spends even before a spell.
The old program refused about 20,000 after each spell in its one run, and some before.

## Still open

The scenario passed on its first five seeds by luck. On 24 it missed on 11, in two ways.

- **A gateway set a limit late in its catching up.** Clients who wait repeat their requests at about the same time, so for one round more came than
  were finished. It now counts the answers that it has yet to pass on, and looks back up to three rounds. That left 9 of 24, and 2 where there had been 3
  with no refusal by the shard. `TestRepeatsDoNotMakeAnOverloadOfCatchingUp` and `TestOneRoundOfRepeatsDoesNotEndCatchingUp` fail without it. The cost is that
  a flood which follows a catching up is seen up to three rounds later. Looking back without the first change made it worse.
- **The shard counts as flooded,** on 7 or 8 seeds of 24, such as 7 and 14. Late proofs hold its rate to twice the usual, the repeats use that up, and a flood leaves no
  excuse. So the rate falls to zero for 0.6 s, and about 5% of the next 17 s is refused. Counting those proofs' wait by half changed nothing, and was dropped.

**Since then** one state, [catching up](../catching-up.md), has replaced these excuses, and a flood no longer cancels it. The scenario passed on the six seeds that were tried.

## A later attempt

The script was scaled to four cores of a crowded machine, with `bench` on the same cores. Each figure is one run.

| Spends a second | Result |
|---|---|
| 10,000 | Two spells, and all 450,000 certified |
| 12,000 and 13,000 | 27% and 17% refused. Both were behind before the first spell, so they were past the capacity |

The scenarios `nearly-full-stands-still` and `nearly-full-slow-certification` run at 95% of the capacity, and the shard refuses nothing on five seeds. So the bug did not show below the capacity, and nothing in the shard's rules was changed.

After 10 s of failure at 95%, it does show: `nearly-full-outage-of-10-s` has 4 to 12% refused from 5 s after, on three seeds of five. The crowd that waited starts a flood. A flood's queue must be short, so the shard goes on cutting the usual load after the crowd has gone. Two changes were tried, and neither was kept:

| Once no more is offered than was served before | That scenario | `surge-with-faults`, worst seed |
|---|---|---|
| No change | Three seeds miss | 0.11% *unknown* |
| Give the outage's excuse back | The shard refuses nothing. One seed still misses | 1.15%, on the one seed played |
| Only keep the rate at the usual load or above | Three seeds miss | 0.59% |

Clients that are refused hold back, so a surge that goes on looks for a moment like a crowd that has gone. Both changes turn refusals into *unknown*, which is worse.

One lead is left. Past the capacity, the traces show the rate swinging between zero and its most while the shard is catching up. One quick step makes the window's estimate large, a queue of 5 s then seems short, and the bucket fills.

All of these figures are from before every accepted spend got an absence proof. Since then, `nearly-full-stands-still` leaves 0.02% uncertified on seed 5. `nearly-full-outage-of-10-s` refuses 4 to 6% on two seeds, and moves the lead on two others.
