# A gateway whose link is full

## The problem

Offered three times what its link carries, a gateway certified next to nothing. Nothing admitted less, and every late answer drew more traffic. The aim was to certify as much as at capacity, and to be normal 3 s after. The first controller reached a half to three quarters. **[The second](#the-second-controller) reaches nine tenths in simulation, after a bad start of 5 to 10 s.**

We worked in a simulation with the real gateway and client, a model of TCP, and a link of 10 Mbit/s that carries about 550 requests a second (`datagramserver/town_test.go`). We checked with real processes in network namespaces: `tbf` at 40 Mbit/s, which carries about 1,500 spends a second, and a TUN device for 60 ms and 1% loss. The machine was shared and busy, and most figures are of one run.

## What a refusal costs

A spend takes about 2,850 bytes inward, with its shard's proof. About 440 of those are the Hello or ClientHello, which a refused phone sends too. At three times capacity those alone take 40% of the inward side, which leaves room for **about 80% of capacity**, by calculation. If packets are what is capped, a Hello costs as much as a proof, and the bound is nearer a quarter.

## The sign

| Sign | Verdict |
|---|---|
| The quickest answer from a shard | It came 4 s late, and then held the rate down for 4 s more. It sees nothing if only the clients' side is full. Kept for gateways without phones, and ignored once phones have shown the link |
| The lower quartile of the time from Key to Request | With round trips from 15 to 400 ms it varies by as much as a short queue. Not built |
| The quickest such time in 50 ms, against the least quartile of 30 s | Chosen. A round's proofs make a queue on any link, so it must stand for a whole round |
| Repeats | Alone, a slow shard looks the same. With the queue, it keeps near callers who leave from looking like a full link |

With a queue for one round and a fifth repeated, three of five links at about 85% refused 14 to 29%. So the share repeated, times the rounds, must reach 0.6.

## Each change

Requests served a second in the simulation, at three times capacity, with a queue of 500 ms. Each row includes those above it.

| Change | All traffic capped | Clients' side capped |
|---|---|---|
| A rate for the link, and an empty Hello while another is unanswered | 0 | 40 |
| An abandoned handshake stops, a notice goes after 40 ms, later notices double their waits, and fewer copies go to shards. The model of TCP was corrected too | 179 | 312 |
| The rate rises by about 5% a second and not 30%, and a cut has a floor. Judged from the 12th second, not the 5th | 345 | 390 |
| As landed, but with proofs held for up to 0.85 of a round; three runs | 306 to 359 | 415 to 462 |

- **Admission alone did nothing.** With 3% admitted, the link stayed full of Hellos and ClientHellos. A phone sent three Hellos in 500 ms, and Go's HTTP library finished each handshake that the client had given up. An empty Hello takes 68 bytes and not 298. The price is one more round trip when a Hello is really lost, or its gateway is dead.
- **The gateway repeated itself too.** A shard's answers ran over 2 s late, so it asked again: 44,922 times in one real run, which certified nothing for 15 s. Judging loss by the order of answers did not stop that. Waiting 8 s while the link is limited left 1,224 and 0. A [general rule](accepted-questions.md#sending-again) has since replaced that wait.
- **Holding proofs for 0.85 of a round** served up to a sixth more, and was taken out. When the pace fell to that floor, proofs came long after their forecast, phones asked again, and a link with room refused 7 to 16% in two runs of four.
- **The pace starts at 1.6 times a second,** until its first bad second. On a wide link, phones' median over the first 12 s was 863 ms, against 929 over 15 s before. A stall ends the fast start: one such run, with the hold of 0.85, had 1,055.

With real processes and that hold, at 4,500 spends a second:

| Link | Certified a second, after the start | Until then |
|---|---|---|
| All traffic, 500 ms | 730 to 900 from cold; 710 to 1,260 in a surge | 10 to 17 s |
| All traffic, 30 ms | 910 to 1,230 | 5 s |
| Clients' side, 500 ms | 1,380 to 1,460 | 12 s |

In the 6 s after, at 900 a second, 2 to 8% were refused. At 1,480 a second none was.

## Overshooting a long queue

With the clients' side full, the test failed 6 runs of 25. A trace showed the rate climbing from cut to cut, 470, 600, 690, 800, on a link for 550: a cut took 15%, and the empty link after each drain gave back more. The queue then passed 600 ms, at which phones turn to HTTPS. The figures are requests served a second in the test's last 10 s.

| Change | Clients' side: failed | Served | Long queue | Short queue |
|---|---|---|---|---|
| None | 6 of 25 | 411 | 318 | 424 |
| A queue of 200 ms cuts at once | Up to 3,255 still turned to HTTPS, in 20 runs | | | |
| That cut may take 30% | 0 of 30, but up to 1,233 turned | 400 | 274 | 425 |
| The rise is scaled by the share served to the power 1.3. **Chosen** | 0 of 28, and at most 15 turned | 405 | 276 | 385 |
| Only the power, at 2 | 0 of 30 | 400 | 285 | 315 |

So we pay about a tenth on two links to stop the collapses on the third. None of this was run with real processes.

- **Acting on a queue that has grown for half a round** finds a flood about a second sooner. It served only 3 to 5 points more of capacity in the flood's first 12 s (46% against 43%, and 66% against 61%, ten runs each), and nothing can grow in a short queue. It also needs no repeats, so it is easier to fool. It is in every row above but the first. We kept it, as without it the chosen row served 346 and not 405 with the clients' side full.
- **Forgetting the usual trip** after four full rounds with few repeats was meant for near phones that leave. It forgot a real queue of 30 ms, and 6 runs of 30 then served nothing, even after the flood.
- Cookies were timed by the wall clock. Setting it voided them, or made trips look late or quick.

## Wrong guesses

- That a relay could stand in for a slow link. `mobilelink` accepts a connection at once, so each phone's ClientHello left before a late Key could stop it, and every run collapsed.
- That a long queue is the easy case. It is the hard one, since delay alone makes clients and the gateway repeat.

## The second controller

The first had three ways to find a link full and three sizes of cut, and it took any queue of 200 ms for a flood. But a round's proofs make such a queue on a link that is merely well used. What grows with the load is **the share of each round that has a queue**: about 0.3 at 340 requests a second, 0.5 at 450 and 0.75 at 530. So the rate now moves slowly towards a share of 0.65, and only a queue that stands for a whole round is drained. A phone is charged when it is greeted. It used to be charged a trip later, so a long queue let in more Hellos than could be admitted.

Percent of capacity served in the last 10 s of a crowd of three times capacity, in the simulation. Each figure is one run, and each row includes those above it. The share and the early charge were not measured apart.

| Change | Long queue | Short queue | Clients' side | Packets |
|---|---|---|---|---|
| The first controller | 48 | 71 | 64 | 0 |
| Aim at a share of 0.85, and charge at the greeting | 71 | 77 | | 0 |
| Aim at 0.7, rest after a drain, and triple the waits of a request that the shard has not answered | 86, 72 | 90, 88 | 96, 98 | 0 |
| As landed, with [the phones' changes](bugs/link-full-of-packets-collapses.md) | 89, 89 | 89, 89 | 107 | 38 to 39 |

The refused phones' Hellos and handshakes leave the last link room for 40%. At 1.3 times capacity the four served 93 to 101%. All were calm 3 s after. Streams are refused far less than phones, since they bring no Hello.

- **Without the rest, the rate climbed from drain to drain,** from 530 to 810, as a link looks idle for a round after each.
- **A gentle drain is better.** Leaving 0.8 at each sign served 73 to 87% on the long queue, 0.93 served 69 to 89%, and 0.97 served 84 to 88%.

### Deep queues, and the last tenth

A queue of 230 ms now leaves 0.6 of the rate for as long as it lasts. We hoped that this would also allow a fuller link, and it did not. Percent of capacity on the long queue, for each run:

| A deep queue | Share aimed at | Served |
|---|---|---|
| Is ignored | 0.65 | 89, 87 |
| Is ignored, and a drain cuts only 3% | 0.75 | 92, 94, 80 |
| From 200 ms | 0.65 | 85, 87, 87 |
| From 200 ms | 0.75 | 86, 83, 90 |
| From 200 ms, and a drain cuts only 3% | 0.85 | 75, 75, 76 |
| **From 230 ms. Chosen** | 0.65 | 87, 90, 87, 90, 88 |

At 0.75 the short queue served 94 to 97%, not 88 to 91, but the long one swings. So 90% is still missed. By calculation, Hellos and handshakes take 44% of that link.

### Finding it full

Keys that draw no Request replace repeats as the sign. They show both a growing queue and a dropping one, and need nothing to get through. We recorded the largest share of a round's Keys that was missing once a queue had stood for half a round, on six seeds:

| Link | Missing |
|---|---|
| 85 to 90% full | Up to 0.25 |
| A host that stalls | 0.20 to 0.36 |
| A committee that certifies several rounds at once | 0.35 to 0.47 |
| A crowd, at its first half round; one seed | 0.32 to 0.42 |

So no threshold tells a crowd from late rounds, as we had hoped. A rise in Keys does, and with it half a round is enough. Without one, the queue must stand for two rounds. With three, a link at 1.5 times its packets had too few Requests left to be believed, and collapsed.

Judging a fifth of a round found crowds sooner, and limited all six links that had room. Matching each Request to the moment of its Key was no better: far phones looked like loss.

## What is still wrong

- **Hellos alone can fill a link,** and then [nobody is served](bugs/link-full-of-packets-collapses.md). With a public authority's certificate a Hello has 800 bytes, so by calculation that happens at under twice the capacity of a link that only phones use.
- The first half round admits several rounds' work, and draining that takes up to 5 s.
- If the near phones leave while the link is limited, the rest look like a queue for up to 8 s.
- An empty Hello with a good cookie draws a whole Key. Whoever has seen a cookie can aim Keys at its address for 12 s, for 68 bytes each.
- A link that drops without a queue is not seen. Callers who together send 300 requests a second, and a sixth of all, can pretend that a link is full. Asking for many addresses would blind a gateway to a crowd behind one.
- With `--certify-delay 1.5s`, a run of 25 s had 0.23 repeats a request. The forecast knows nothing in the first seconds, or when certification slows.

Both controllers have since been replaced by [a smaller rule](a-smaller-rule-for-a-full-link.md).
