# Keys in agents

## The problem

A bank will not run a certifier whose key is a file. A trial had put `crypto.Signer` in the key's place, on the loop. It passed with SoftHSM, at 0.7 ms a signature, and certified none of 15,000 spends once 10 ms was added. OpenSSH's agent, the only bridge to PKCS #11 that needs no cgo, makes one signature at a time. So at 10 ms a seat has 100 a second, however many goroutines ask.

## What a seat signs

| Kind | A second | On a spend's path | Now |
|---|---|---|---|
| Prepare, lock and commit votes | 3 | 3 | The agent, first |
| Confirmations | Up to 50 a gateway | No | The agent, in turns, at a pace |
| Attestations | Each step of each shard | 1 | A licensed key in memory |
| Notes of marks | Each mark of each shard | 1 | The same key, under a warrant |
| Licences | Were 4 or more a checker | No | One in 15 s a key, signed while the last still counts |
| Handshakes | About 85 at a start, with 3 shards and 4 gateways | No | The agent, one at a time |
| Grants, the chain's votes, floors, relayed leases | At elections and faults | No | The agent |

So a spend waits for three signatures, which is 30 ms at least. With four gateways under lookups, one agent made 46 a second over a whole run.

## Decisions

**One path.** Every part calls `env.Sign` with a callback, and a key in memory runs that before returning. So a file's key costs no job and no wait, and seeds keep their course. The alternative was a job for every signature, which adds two hops to each vote for nothing. Logic that derives what it says from its state (the chain's seat, licences, floors) polls a `loop.Awaited` instead. It gets no signature for a statement that it has stopped asking about, so it needs no rule for late ones.

**A late signature.** To the protocol it is a message that the network delayed, which is safe already. It is dropped all the same if the seat's lease, epoch, generation or incarnation has changed since it decided. That keeps "a seat signs only under a lease" true of what leaves, which is what the simulation checks. Signing during the sync would save a few milliseconds twice a round. It was left out, since an agent is outside the process and may log: a signature that it has made has left.

**Confirmations cannot be delegated or merged.** Released clients verify five signatures of the seats' own keys over one root, and that root is one gateway's. The trial proposed a bounded queue that drops. But seats would drop different polls, and a poll with four statements holds its lookups for 4 s. So the gateways must ask less. Two ways were weighed, and only the second built:

- A window of unanswered polls needs no trust. But it keeps the agent always busy, so every vote waits out a confirmation. And it must be at least the round trip over 20 ms, or it slows keys in files, so that many queue for each gateway.
- Each signed answer names a pace: 1.5 times the agent's time, for each gateway that is asking. The gateway takes the fifth quickest. Only a seat with a valid signature counts as quick for more than 250 ms, so two liars can neither slow the polls nor flood the honest agents. Keys in files name no pace, and nothing changes for them.

**Attestations use checkers' licences,** so no verifier changed. Notes could not: followers know rosters and generations, and not epochs or rounds. A warrant names a generation.

**The seal's secret is the hash of a signature** that is never sent. The trial proposed a random secret in a file, signed by the key. That would be in backups, and whoever has one could then plant a tip. Ed25519 gives the same signature in a file and in a module, so a seal survives the move. A module with random nonces loses its tip at each start, which is the safe side. The ballot file names the key, so that `check` calls no agent. Older seals are still verified with the seed. The backup feed keeps its secret from the seed: only replicas serve it, their keys are files, and a new program can then back up an old node.

**`node.key` holds the link,** and `config.json` nothing. Everything that copies, restores or looks for the key file then works unchanged.

**A connection for each signature.** It costs microseconds, and leaves no late answer to be taken for the next, and nothing to mend after an agent's restart.

**Handshakes keep the seat's own key.** A delegated certificate would spare the agent, but much that a seat says is believed for its connection alone, so it would need an expiry and clocks. They wait at most 2 s for their turn, since a peer gives up after 3 s, and a longer queue would sign only for those that have gone.

## Figures

`benchmarks/run slow-agents`, on four shared cores, with four gateways, 3,000 spends and 900 lookups a second, and one serial agent of 10 ms a seat:

| Pair | Spends' p99, files | Agents | Lookups' p99, files | Agents |
|---|---|---|---|---|
| 1 | 1,050 ms | 1,098 | 32 ms | 131 |
| 2 | 1,047 | 1,093 | 36 | 141 |
| 3 | 1,065 | 1,096 | 36 | 138 |

None was refused. The rest above 30 ms is the confirmation that is under way when a vote comes, which an agent cannot break off.

## What went wrong

- The simulation took a grant that left after a later note for a forgotten mark. Dropping such grants looked stricter, but a leader that needs new grants while it marks would never get one. The check now asks for every mark that was noted before the grant went to be signed, and every mark of an earlier term.
- One seed in the first 400 panicked. `Awaited` told its requests apart by a counter, which the chain's seat resets at each height, so a late answer passed for the next request's. It now goes by the request itself. The queue also ran other askers' callbacks inside `Sign`, and no longer does.
- A first draft of the manual said that a break-in never costs a rotation. But licences and warrants name rounds and generations that anyone can foresee, so an intruder who can call the agent can have later ones signed, as they can votes.
