# Followers check signatures only on doubt

**The problem.** Each owner's signature was checked eight times: by the leader, five seats and two followers. The followers' checks guard only against a leader that lies. A marked entry is never dropped, so one spend that no seat would attest stopped the shard.

## The design

A forged spend is now a *loser*, like a second spend of one state: it stays in the log, and adds no leaf. So nobody need refuse it in advance. A follower builds each round as if all were signed, and the certified root shows that they were.

| Who | Checks | Because |
|---|---|---|
| A follower that stores an entry | Its form, its deadlines, and its signatures if it has at most 64 spends | Such a shard has time to spare, and is rid of a liar at once |
| A new leader | Every larger entry that no round has passed, in up to 16 jobs, before it leads | A forgery must not spoil its slices, or come first for a state |
| A cosigner | If it is asked to sign fewer leaves than there are spends | The leader may be leaving out true ones |
| Any replica | If it misses a round's root, or the round is stored without roots | It then builds the round again, and needs no copy |
| An archiver | If another leader logged the entry, or the round took fewer leaves than there are spends | It must archive the spend that won |
| `recover` | All that it reads from a backup's log | The same |

A liar that logs a large forged entry and stays is replaced after seven rounds, as any leader is whose spends wait. That was at once. Its successor has three rounds and the hold to get them certified.

## The digest had to change

Seats and the cosigner signed a digest of the new *leaves*. So a liar could log a spend with a spoiled signature, and send the seats the true one. The round was certified, and no honest replica had a signature that a mirror would take.

The first plan lived with that. Replicas would have built a round both with and without its forgeries, and each new leader's archiver would have checked all that it inherited. The archive would still have had a hole.

The digest now covers the signed spends' bytes. A round that takes every spend therefore shows that five seats have checked the very signatures in the cosigner's log, and both extra rules went. The archiver's [came back](reviews/marks-and-signers.md), as the other follower may have been sent others. It hashes 162 bytes a spend where it hashed 64, but in one call.

## What it gains alone

Both programs at once on four crowded cores of a Xeon with IFMA: one shard, a million leaves, 15,000 spends a second. Cells are µs a spend, before / after.

| Run | Two followers | Leader | Seats | All servers |
|---|---|---|---|---|
| 1 | 18.9 / 13.9 | 23.8 / 23.0 | 37.8 / 36.7 | 94.3 / 87.3 |
| 2 | 20.4 / 15.2 | 24.9 / 24.7 | 39.6 / 40.2 | 99.3 / 94.7 |
| 3 | 18.6 / 14.3 | 22.2 / 22.2 | 34.9 / 35.1 | 90.3 / 86.2 |

That is a quarter of the followers' time, and 4.5 to 7% of all. Without IFMA a check costs about three times as much, so the gain should be larger. Followers also no longer get the 64 bytes a spend that spared them square roots, and that code is gone.

**The price** is paid at a change of leader, which now checks a round or two of spends first. At 150,000 a second that is about 1 s of processor time with IFMA and 2 to 3 s without, or 0.1 to 0.4 s on eight cores. This is calculated, and was not measured.

## Options

| Option | Why not |
|---|---|
| A new leader starts at once, and checks meanwhile | On a forgery it must end its term and drop its slices, and the seats blame it for those. Its cores are idle until it leads anyway |
| Followers check an entry that has waited some rounds | Honest stalls would set that off, just when the machine is busiest |
| Check a sample | A liar forges one spend |
| No exception for small entries | A light shard would wait seven rounds for nothing. The exception costs at most 64 checks an entry |

## Evidence

Every earlier test of a lying leader is unchanged, but their entries are small. `forged_spends_test.go` and the simulation's theme 125 use large ones, and `test/planted/forged_spends.go` takes each check away. The checks for rounds without roots and for `recover` have no test of their own.

One surprise: a dead liar's last slice can reach the seats after its successor's. They refuse it, and drop the entry, which a leader sends again only once a second. That costs the shard a round.
