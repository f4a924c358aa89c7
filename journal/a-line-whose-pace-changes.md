# A line whose pace changes

[The waiting room](turns.md) was tuned against a gateway of a fixed capacity, and used 99% of it. On real processes patient phones got 64%. A model did the work. Real figures are single runs of `benchmarks/run`, with all the servers on one core of a busy machine, and a crowd of 3.3 C for 12 s. C was stated, at about what that core carries, and the machine's speed varied between runs.

## How we knew

We printed the line's pace, and the phones that came, for each second.

| Seconds | Pace | Came | Knocks a second | |
|---|---|---|---|---|
| 1 to 9 | 500, rising to 4,700 | About as many | 16,000 | The first phones are told to come back in a minute |
| 13 to 24 | 3,000 to 3,800 | 1,400 | 1,400 | Nobody is at hand, and the head runs on |
| 30 to 45 | Cut to 1,500 | 2,000 to 4,500 | Up to 47,000 | They return, are all due, and knock each second. That fills the socket, so the line gives way |

With a pace that starts at an eighth, `turns/crowd_test.go` gave 65% and phones 45 s out of order. The real run had 64% and 47 s. So we tried the rules there.

## What each change gained

Each row includes those above it. A storm is the most knocks in a second after the rush.

| Change | Cold start, 12 s: used | Cold start, 60 s: out of order | A fifth of the pace for 30 s: storm |
|---|---|---|---|
| As it was | 65% | 78 s | 24 C |
| In a line's first 15 s, nobody stays away for longer than its age and 2 s | 82% | 5 s | 24 C |
| While room lies unused, the head moves no faster than usual | 82% | 5 s | 12 C |
| Phones that are due and find no room come back at twice the pace | 82% | 5 s | 8 C |

That 82% is about all that a ramp of 8 s leaves of so short a sale. The second row's rule also took hoarders who are called and send nothing from 90% and two minutes out of order to 98% and 3 s.

Three more changes have direct tests only:

- **A cut is taken from the pace's recent peak.** Giving way lowers the rate of calls, and the next cut was taken from that. When the gateway's core was short for 15 s, the pace fell from 5,000 to 260, and took 22 s to return.
- **The ceiling rises only while it is used.** In a gap it grew from 3,100 to 13,000, and the returning crowd overshot.
- **A Request with a cookie counts for neither side** in judging whose backlog the socket has. A called phone's counted as another's, so the line's share was about a half, and 1% of everyday payments were refused. In a later run on narrow links, 0.06% were.

| Real processes | Before | With the three rules and the ceiling's rise |
|---|---|---|
| Certified until the last proof | 64% | 80% |
| Knocks for each phone | 6.1 | 4.1 |
| Out of order, p50 and p99 | 5.2 and 47 s | 1.0 and 28 s |
| A first knock's answer, p99 | 832 ms | 162 ms |

## Not kept

| Tried | Result |
|---|---|
| Move the head back by one for each due phone that finds no room | The storm halved, but a restart left phones 37 s out of order, against 15 |
| Never move the head faster than its best, while room lies unused | A capacity that is thought fivefold left them 11 s out of order, against 5 |
| Stay away for at most half of the whole line's time | Up to seven points more if the pace doubles late. But holders then return together, in storms of 14 to 19 C |

## Left

A pace that doubles after the first 15 s still leaves a gap, as phones have been told times by the best so far. Two narrow addresses certified 58% in one such run of a 12 s crowd, with every phone served and the terminals' p99 at 3.1 s. The loss is at most part of one wait, so it should matter less in a longer sale.
