# A new gateway's load

**Decision.** A gateway that meets an outage before it has carried anything presumes that what it is offered is its usual load, up to what its cores can do. That ends once it answers as many. A large caller that has not risen is spared through an outage, and while a flood's queue lasts. After a pause, the backlog goes before the crowd. A model did the work.

## The problem

[A switch of programs](the-target-on-many-machines.md) paused rounds for 2 s, and the new gateways then refused spends: 20,720 at 40,000 a second, and for 25 s at 150,000.

`benchmarks/run upgrade` showed it on five cores, at 28,000 and 30,000 a second, with 2M leaves. Each gateway wrote down its signs twenty times a second, and the reason for each refusal. Five switches of six had refusals, from 62 to 2,716 requests. One gateway, which was getting 14,000 a second:

| s from its start | Offered | Its usual rate | |
|---|--:|--:|---|
| 0.6 | 37,900 | 0 | Clients send again all that they had in flight |
| 0.7 | 31,200 | 2,400 | The leader answers for spends that were already certified |
| 0.75 | 28,400 | 3,200 | The leader says that it is catching up. Nine times the usual rate is a surge, so this outage is not excused |
| 0.9 | 19,400 | 3,300 | The backlog waits 100 ms for the pipe to the leader. That counts as every shard refusing, and a window opens at what is in flight |
| 1.2 | 15,700 | 3,300 | The window is full, and refuses |

The usual rate is learned only while nothing is refused, and a shard says for up to 20 s that it is catching up. So a wrong first guess stood for that long. The old rule for a new gateway took the offered rate once, and only if under 500 a second had been answered. It was a race between the leader's first answers and its first status.

## What changed

Each row has a test in `admission` that plays such signs to the controller alone, but for the pipe's.

| Change | Before | After |
|---|---|---|
| The presumption. Having no leader at all counts as an outage | 15,000 to 20,000 refused | None |
| A surge is judged over a round, and not a third of one. A lost site's clients also send everything again | 17,304 refused | None |
| The limit on an outage's crowd holds only while something is late. Its own refusals had kept it in place | Twice the usual load was cut to 1.5 times, with nothing late | None refused after 2 s |
| A stream may be owed twice as much after an outage | Refused at 3 s of proofs | At 6 s |
| A full pipe to a leader that is catching up is no shortage, until it refuses | | Not measured alone |

On real processes, one run of four switches at 25,000 a second then lost no spend, with pauses of 1.5 to 2.5 s. One gateway turned away 69 requests of a stream that `bench` was slow to read, and they passed on their next try. Another run was void, as `bench` ran 45 s late.

On 32 quiet cores, at 40,000 a second on 200M leaves with a machine dead, one run at 5ec389d9 left 1.50, 2.19, 1.91 and 2.11 s between rounds. None of 6,059,396 spends was refused or lost, and no promise was broken. That was before the changes below.

The simulation has switches now (`switch-on-one-machine`, `switch-in-four-sites`). It hardly shows this fault, as its leader's status comes before its answers: the old code refused 0.02% on one seed of ten. Of 105 scenarios, the first change moved the figures of three on seed 1, each by little.

| Other way | Why not |
|---|---|
| The old program tells the next its rate | Clients do not come back to the same gateways, and a crash tells nothing |
| The network's rate, from the rounds | It bounds a gateway's share, and does not give it. The cores' forecast is as good a bound, and needs no message |
| Presume for the whole outage | Built first. A flood in the 20 s after a start then counted as usual, and waits reached 9 s |

## A flood of true spends

At half of capacity, a second caller offered twice the capacity. On real processes the sound caller lost nothing for seven seconds, and then 4,500 spends. By then the flood's client was holding back, and sent less than the sound one, so the shard's share fell on the sound one. That is inferred from the rates. The simulation found a second way: nobody was a bystander while a shard was catching up.

A caller with a quarter of the usual cost now stays a bystander for 8 s after others last rose, unless it rises itself, and also after an outage.

| Percent of sound spends refused, on ten seeds | Before | After |
|---|---|---|
| `two-large-callers-after-an-outage` | 20 to 40 | None on eight, and 1.7 on two |

We first gave that to callers of any size. After a long pause most of them have been held back, and look steady. `outage-of-10-s` then missed on all eight seeds, with 54 to 81% in its worst second.

## The backlog of a pause goes first

After 10 s of failed certification, the crowd was let in at [1.65 times the usual rate](capacity.md#the-crowd-after-an-outage). At four fifths of capacity that is more than the machine does. So the queue grew to 4 s, clients that had waited through the pause gave up just before their proofs came, and the crowd's tail was still being refused 5 s later. No one rate can be right: it should be low while the backlog has the cores, and high afterwards.

| Times the usual rate: with a backlog; then | A backlog is so many seconds in flight | Seeds of ten that certify 99% of each second from 5 s after |
|---|--:|---|
| 1.65; 1.65, as it was | | 6; the worst second had 90% |
| 0.5; 1.65 | 5 | 9; 89% |
| 0.5; 2.2 | 5.5 | 9; 80% |
| 0.25; 2.2 | 5.5 | 9; 96% |
| 0.5; 2.2 | 4.5 | 10 |
| 0.25; 3 | 4 | 10 |

We took 0.25 and four seconds, with no limit of its own afterwards. It applies only once rounds have paused, so a shorter outage still refuses nothing of the usual load. Those ten seeds chose the figures, so these are others:

| Over the outage and the 15 s after it | Before | After |
|---|---|---|
| At 80% of capacity, seeds 11 to 20: those that meet the mark | 7 | 10 |
| Percent *unknown* or expired | 1.2 to 1.7 on three seeds | None |
| Percent certified | 74 to 82 | 68 to 75 |
| At 95%, seeds 1 to 5: percent *unknown* or expired | 3 to 7 on three seeds | 1.0 on one, and 0.01 on another |
| Percent certified in the worst second from 5 s after | 29 to 100 | 19 to 94 |

**It costs something:** under two seconds' worth more is refused just after the pause. A client knows what to do with *refused*, and not with *unknown*, so we chose this. It was not run on real processes.

## Wrong guesses

- **That `nearly-full-outage-of-10-s` refuses 8% at a cold start.** It refuses nothing before its outage. Those spends were in flight when it began, and are judged with the phase in which they were sent. At 95% of capacity their proofs came over 5 s after the outage, when their clients had waited 15 s and gone. The backlog's going first has ended that.
- **That gateways refused 71,000 of a step to 300,000 a second on their own.** They did it for one leader, which was behind, and counted 89,317 as shed. No other replica shed any.
- **That the promise checker's `denied` in a crowded run might be the product's.** One such record was kept at last. `bench` had no connection for a phone, and had meanwhile retried its spend from another client. The phone's send never left, which the guarantees allow to be *refused*.

## Left

- At 95% of capacity, service is not back 5 s after a pause. Clients that are in doubt try until their time is up, and nothing tells those tries from new spends.
- A flood still costs others up to 5% on three seeds of 48, where every node shares three or four cores and certification takes 1.5 s.
- Five tests of a full link had gone with their rules. `link_queue_test.go` asks the same of today's rule. It found that far phones cost a limited link 30% of its rate, which is now given back. A deep queue on a limited link is still acted on after a round, where the old rule took 200 ms.
