# The TypeScript SDK on the state machine

**Problem.** The SDK had three retry engines, one inside another: a loop over gateways with its own second try, a race of
pings for a gateway that had never spoken, and the datagram's own search over gateways. Each had its own timers, and the
first and last each kept their own idea of whether a spend may have been logged. Eight files imported each other in a circle.

**Decision.** Port the Go client's [state machine](../docs/reference/requests.md) rule for rule, and hold both to the same traces.

| Folder | Job |
|---|---|
| `machine/` | Decides. It has no clock, socket or randomness |
| `carriers/`, `datagram/` | Open a try, send, and report what happens |
| `client/` | Verifies answers, and joins the two |

Biome's `noImportCycles` keeps circles out. It must be told to count imports of types, which is what closed these circles.

## What "ready" means for fetch

The machine sends a request only on a try that has opened, and `fetch` hides its connections.

| Option | Verdict |
|---|---|
| Ready at once | Dropped on paper. A new phone would need 1.5 s to find a lost gateway, which is why pings were raced before |
| Ready at once, and keep the race of pings beside the machine | Dropped on paper. It is a second engine, and costs a second connection after 100 ms |
| **Ping a gateway that is not known to be alive, and then call** | Chosen. The first call waits one round trip more, and `prepare` hides that |

A ping that fails rules a gateway out only if no connection was made, because a proxy may pass calls and not pings.

We assumed that the call would reuse the ping's connection. A count at a relay showed two. Node's `fetch` frees a
connection only on the next turn of its loop: reading the body first still gave two, and a timer of 0 ms gave one.

## Silent addresses

Node tries a name's addresses one at a time, and stays with one that takes the connection and then says nothing. The SDK now
dials the next after 250 ms, beside the first, and keeps the first to finish TLS. Each Hello of a request goes to another
address, where all used to go to the first of IPv4. A kept key is tied to the address that gave it.

## What the port found in the machine

Reading it found no way to say *refused* of a spend that may be logged, and five ways to stay with a bad gateway or carrier. All are mended.

- A client stayed at a gateway that answers probes and never requests, if its timeout was shorter than the limit of a try.
- A gateway could keep a try past that limit by sending notices.
- After that was mended, it still could by sending parts.
- An expiry found in the rounds did not move the client on, though the same report from the gateway did.
- A gateway that restarted, with every port closed for a moment, put a client on HTTPS for five minutes.

The traces caught two rules that had changed in Go while they were being ported.

The first driver awaited between judging an answer and telling the machine. A try could close in that gap, and its result be
returned for a later answer. That was found by reading, and the two are now one synchronous step.

## The size

The aim was fewer lines, and it was missed: 4,606 before and 5,076 after, without generated code. The machine has rules
that this SDK lacked, such as waits that double and HTTPS raced against late datagrams. The race of addresses is 72 lines.

## What is left

- Reads of rounds and bundles still have their own loop over gateways, in `rounds.ts`.
- Probes of a silent connection are timed in `pulse.ts`, and reach the machine as an event.
- Each datagram try has its own socket, so a server with thousands of calls at once should use a stream.
