# Who owns a connection between nodes

## The problem

A review of c481835 showed, with real processes, that limits were on connections and that nothing limited connections.

| What a caller did | Why it worked |
|---|---|
| One certifier opened 160 roster exchanges, and sent most of 8 MiB on each | Exchanges were outside the rule of one connection a lane, and a frame was allocated from its header |
| It answered an exchange with a byte a second | The only deadline was on silence, and the operator waits for every node |
| Strangers held 1,600 idle sockets | 512 handshake slots went to whoever came first, and the accept loop waited for one |
| It sent bad signatures, and kept reconnecting | Each new connection had a new backlog in the loop's queue |

Reading the code showed more of the kind. A key that left the roster was noticed only between frames. A certifier that read slowly pinned up to 192 MiB of stale witness in a leader. The far end of our own connection could spin a core with false heartbeats. The admin port took any number of connections, and had four scrape slots for everyone.

## What was built

After the handshake the owner is the peer's name. Its budget on a lane outlives its connections, and is reserved between a frame's header and its body. Before the handshake the owner is the host.

The options below were weighed on paper. Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| A full lobby | Hang up on the oldest connection of the host with the most | More slots, or a shorter deadline: either only raises the price. A signed first packet: it needs clocks or a replay cache, and a second handshake to get right |
| Strangers at many hosts | A second lobby, for hosts where a key has been proved | Allowing only the roster's addresses: they may be names, a peer may call from another, and the operator has none |
| A liar's share of the loop | 2,048 messages a second for a certifier, whose honest rate is set by 200 marks a second | Charging measured time: a starved node would punish honest certifiers, and the fifth answer to a mark does the work of all five |
| An exchange's deadline | 4 s, and more by the size of the request | By the size of the reply: the liar announces that |

## Measurements

32 cores of Emerald Rapids, shared with eight other jobs, at load averages of 18 to 70.

| | c481835 | Now |
|---|---|---|
| `BenchmarkWitnessBroadcast`, ms | 44, 47, 34 | 36, 36, 39 |
| `bench --rate 50000` for 10 or 12 s, median wait in ms | 737, 773, 623, 701, 724 | 2,115, 799, 644, 639, 696 |

Every fresh spend was certified in every run. The 2,115 was not explained, and did not come back; two fault-harness networks were running beside it. "Now" in that row includes other changes that landed that morning. Peak load was not run.

With a dripping certifier, `certifier replace` takes 10 s, against 2 s with a dead one. Under 33,000 idle connections a second at two certifiers, a restarted leader rejoined and rounds kept their pace.

## What misled me

- The review's flood test uses the data lane in two of its three cases. A certifier is now refused that lane, so they passed with nothing sent. Moved to the control lane, the reconnecting case sent 11 MB/s and got 20 rounds in 20 s. But c481835 passed that variant too, in its one run, so the evidence for the fix is `TestConnectingAgainGainsNoBacklog`.
- Its five-connection case failed once, with the gateway not listening. Six further runs, on other ports, passed. The harness has fixed ports and takes any network on them for its own, which I later did to myself by accident with a like result. I suspect a clash with another job, and could not prove it.

## What is still open

- Accepting and closing sockets costs up to a core in a flood. Only a firewall can stop that.
- A stranger who shares a peer's address, and sends whole first messages, competes with it for turns.
- An aggregator may send frames of 128 MiB, one a lane, at any pace. Progress already assumes that aggregators only crash.

# A version for the protocol

The handshake already named a version, but it stayed 1 between two releases that differed, and an unknown kind ended the connection. So `SlicePart.Paced` told a certifier whether its leader could bear a `StepDone`. The version is now 2, a mismatch is logged and counted at both ends, and the flag is off the wire. The price is that this upgrade stops every node. Against a real c481835 certifier, both log lines appeared and the counter rose.

The list of messages holds Go type names as text, because most of the types are in packages that import `wire`. A list in a package above them all would be checked by the compiler, but those packages' own tests could not import it.
