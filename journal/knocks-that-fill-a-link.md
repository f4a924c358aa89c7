# Knocks that fill a link

## How we knew

[The waiting room](turns.md) had served a crowd on one machine, behind a limit on packets that we wrote ourselves. We then gave one gateway of 8 cores [its real share of a sale](the-target-on-many-machines.md#fifth-run-one-gateways-share-of-an-on-sale): 41,250 patient phones a second for a minute, 60 ms away, with 1% loss each way. C below is its share of the peak, 12,500 a second. Its link passed about 150,000 small packets a second, and far fewer large ones.

| Seconds, at 2fd7e0a1 | Knocks answered, a second | The line's pace | Requests taken |
|---|--:|--:|--:|
| 0 to 20 | 63,000 | 10,600 to 14,700 | 14,000 |
| 30 to 60 | 145,000 | 1,600, falling to 500 | 1,800 |
| 60 to 100, with no newcomers | 102,000 | 400 to 600 | 1,200 |
| 160 to 180 | 109,000 | 400 to 1,100 | 800 |

The shard was nearly idle. Each phone knocked ten times, and 38% were told to give up.

**A second address did not help.** We relayed 50,000 knocks a second from another machine. Phones that hear nothing three times knock at the gateway's own address, so it still got about 100,000. The pace stayed near 170 for over two minutes, and we ended the run after 330 s. The relayed knocks also shared the gateway's one link, which a true second address would not.

## The cause

Two loops fed each other.

1. Knocks fill the socket, so the line gives way. That lessens no knocks. Its floor was a quarter of the work lately done, and so shrank with each second.
2. Holders whose knocks are lost look absent, so the head of the line runs ahead. Then everyone is due, and those who find no room were put off for at most 10 s. A million phones at that rate are more than the link passes.

`turns/crowd_test.go` showed the second loop once we gave it a link that drops packets: storms of 20 C on a link of 6.4 C.

## Options

Each is a calendar, which books only so many returns for a second. "The most" is the most knocks that have got through in one second, which is the link's limit once it has been full. The figures are the model's: the share of C that was used, and the p99 of how far a phone was out of order.

| Returns booked for a second | A roomy link | A link of 6.4 C | Hoarders, on a roomy link |
|---|---|---|---|
| No calendar, as it was | 99%, 3 s | 50%, 304 s; 7% unserved | 99%, 3 s |
| Always 0.5 of the most | 93%, 75 s | 82%, 166 s | 92%, 78 s |
| Always 0.3 of it | 93%, 114 s | 94%, 116 s | 89%, 154 s |
| All of it, and 0.3 for a minute after a jam | 99%, 3 s | 91%, 131 s | 95%, 76 s |
| 1.25 times it, and 0.25 after a jam | 99%, 3 s | 93%, 121 s | 99%, 3 s |
| **0.25 after a jam. Otherwise all of it, and only for phones that are due** | 99%, 3 s | 92%, 119 s | 99%, 3 s |

A bound that is always on destroys the order, because those near the head queue behind the early checks of those far back. The fifth row let a slow spell raise a storm of 11.7 C, and no factor between 1.05 and 1.25 passed both that test and the hoarders'. So we stopped tuning, and bounded only the phones that the old rule had put off. The calendar replaces that rule.

We did not size the calendar by the pace, as that is what collapses. During a jam the line now also keeps a quarter of its peak pace from before it.

## On the real link

One run of each, with one address. Both changes were made together, so only the model shows the calendar's gain alone.

| | Before | After, at 3e4041e5 |
|---|---|---|
| Phones served, of 2,475,000 | 61% | **97.3%** |
| Told to give up; left *unknown* | 38%; 0.5% | None; **2.7%** |
| The last proof | 280 s | 227 s |
| Certified, of C | 44% | 85% |
| Knocks for each phone | 10.1 | 6.5 |
| Out of order, p99 at each generator | 89 to 240 s | 126 to 183 s |
| Terminals' and everyday phones' spends refused or *unknown* | 8.8% | 9.4% |
| Other tenants took, of the gateway's 8 cores | Up to 2.8 | Up to 4.1 |

The socket was full from second 40 to 70, and cleared within 10 s of the last newcomer. It filled again while the gateway had lost half of its cores, and cleared when they returned.

## What is left

- **One address still fails the marks.** While newcomers alone fill the link, everyday payments and called phones lose packets. That is where the unknown spends come from, as far as we can tell. A second address on a link of its own should prevent it, and these machines have only one link.
- **A jam costs the order,** for good.
- **A flood books the calendar too.** By reading, a minute's flood of knocks that jams the link and never spends can put true holders off for three more minutes, or half their patience, while the gateway idles. Before, the same flood would have stopped the line.
- The pace overshoots when a jam ends: it reached 36,000 a second.
