# What a client adds to an overload

The request machine had four ways to turn trouble into more trouble. Each was reproduced on a simulated clock first
(`client/load_test.go`, and `test/sim/load` for hold-back). All numbers are counts of work, on a shared machine.

## Retries in a pause

Each spend that was refused for no quorum retried by itself, at least every 0.9 s. So the load grew with the pause:
200 spends a second for 10 s made 14,774 sends of 2,000 spends.

| Option | Why not, or the result |
|---|---|
| Each retry takes from the budget | Not built. A bounded budget then bounds the recovery too: 16 retries at a time, for a stream with 100,000 waiting |
| Each failure takes from it, and a served retry pays 32 back | Built. It paid back what an empty budget had never paid, so one retry bought an extra try. `TestAFalseAlarmPutsOffSecondTriesForAWhile` caught that |
| **Each failure takes from it. With none left, one retry goes in 100 ms, and the first that is served releases the rest** | 2,095 sends. All had ended 1 s after the pause, as before |

A lone wallet never waits, as its pauses are 100 ms or more. A request's last retry always goes, because *refused* needs the
shard's word from the last second. The cost: a caller who cancels one of many waiting spends is likelier to hear *unknown*.

The lookup that confirms an expiry has 2 s and a round, and a refusal could ask it to wait 2 s, so it ended at the first. It now ignores that wait.

## Holding back

After an outage, 20,000 refusals at a gateway had become 140,000 for callers. The aim was one held-back request for each refusal.
That cannot be had in a surge: at four times capacity it leaves the gateway one and a half times its capacity to refuse.

Percent certified in the load simulation, on three seeds (five in the third row; one in the first), with the gateway of that day:

| Rule | Twice capacity | Four times | Forgeries |
|---|---|---|---|
| As it was: a share, for 2.5 s | 94 | 88 | 70 |
| One for each refusal, within 250 ms | 76–85 | 45–52 | 0 |
| One more for each 250 ms of refusals, up to 8 | 81–89 | 63–69 | 22–28 |
| One more for each 25 ms, up to 64 | 86–91 | 74–80 | 59–66 |
| The same, within 1 s | 91–97 | 85–90 | 40–67 |
| One, and 32 after 250 ms | 83–90 | 62–70 | 26–33 |
| Always 16 | 90–96 | 86–92 | 50–66 |
| The share for 2.5 s, capped at a price that doubles every 300 ms | 88–95 | 82–91 | 73–75 |
| The same for 1.5 s | 89–95 | 81–91 | 86–87 |
| **The share for 2 s, capped at a price that doubles every 150 ms** | 89–97 | 81–91 | 80–84 |

I had guessed that a pure debt would do, since it ends by itself when refusals do. But a gateway in a surge seems to refuse
in bursts, about a round apart: every rule that forgot within 250 ms did badly. So the share stays, and the debt only caps it.
A spell of under 150 ms costs one for one. A longer one costs more, and hold-back can outlast it by 2 s. The throttle has four constants, from six.

## Handshakes when proofs are late

With proofs taking up to 1.5 s, new handshakes took up to a third of a gateway. An answer is overdue after 1.25 s. A stream of 37 spends
a second earns an extra try each second, and that try dials another gateway, whose link is dropped half a second later.
The budget priced a handshake as one request in 32. Worse, the proof often came by the new link first, which paid the try back and moved the stream.

Eight streams made 179 handshakes in 45 s. Now an answer that was late although another gateway was asked raises the client's idea
of "overdue" for a minute, and they make 14. Learning from every late answer was rejected: a client with no credit would learn
its own gateway's slowness, and never leave. Silence is found by probes, as before. The cost: for a minute after a slow spell,
a gateway that answers probes but withholds proofs is left up to three rounds later.

## Pacing a stream

An upload of 2,000 spends with a default token had 1,800 refused. A gateway does not say what the rate is, and several streams may share it,
so the stream measures what is served. It counts what was served, not what was sent less what was refused, as a gateway hangs up on a flood without refusing the rest.

| Token | Spends | Certified before | Now | In | At best |
|---|---|---|---|---|---|
| Default | 2,000 | 200 | All | 19 s | 18 s |
| Default, and hung up on | 6,000 | 486 | All | 59 s | 58 s |
| 100 a second, in bursts of 10 | 2,000 | 9 | All | 24 s | 20 s |
| 2 a second, in bursts of 10 | 100 | 9 | All | 46 s | 45 s |

The wait for a turn cannot count against the default timeout of 15 s. A timeout that the caller set still holds.

## On real processes

5,000 spends a second on 400 streams, a fifth of them impatient, with certification failing for 10 s. The servers were the same, on two
cores of a crowded machine, and only `bench`'s client differed. Three runs each, alternately:

| Client | Refusals for no quorum at the gateway | Spends refused | Unknown | Seconds until 95% is served |
|---|---|---|---|---|
| Before | 116,000, 121,000, 118,000 | 10,896, 5,689, 7,122 | 509, 211, 131 | 2, 2, 4 |
| After | 48,000, 48,000, 57,000 | 8,724, 5,786, 2,049 | 31, 26, 160 | 2, 2, 2 |

Most refused spends were shed by the shard. Against the previous release's servers the new client did worse than that release's own:
3,500 to 23,000 refused, with up to 1,029 unknown, against 0 to 6,500 and 31. Two runs of the client from just before this change gave
226 and 11,500, with 4 and 301 unknown, and it too used about twice the processor time there. So that is at least partly another change's doing. I did not find which.

## A link that is full of packets

Nothing was changed, as nothing helped. `TestOpenALinkThatIsFullOfPacketsKeepsServing`, one run each:

| Phones | The gateway | Served in the crowd's last 10 s | Served 15 s after, of 1,154 |
|---|---|---|---|
| As they are | As it is | 0 | 0 |
| Never turn to HTTPS, and double their waits without limit | As it was | 0 | 217 |
| Turn after 2.5 s of silence, not 0.6 s | Refuses 90% of Hellos from the crowd's first instant | 0 | 0 |
| Never turn for silence | The same | 0 | 43 |

So handshakes are not the whole cause. Each phone in that test is new, so none could know that UDP has worked, and its first Hello alone takes half
the link. My guess is that the shard's connection, which shares the link, backs off while datagrams do not. Requests that were admitted
then get no notice, and are repeated two or three times each. Try the shards on a link of their own (`shardsApart`) next.
