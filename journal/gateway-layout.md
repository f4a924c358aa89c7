# The gateway by carrier, over one intake

**Decision.** Each carrier of requests is a package, and all submit to one `intake`. `internal/gateway` only assembles them. `test/layers` holds their order.

## The problem

The top folder had 39 files, and nearly all of them reached into one `Gateway` struct. So nothing showed what a carrier may rely on. The streams, for one, bypassed `Submit`, and called the admission
controller and a dispatcher's inbox themselves. One file held the limits of every part.

## The layout

| Package | Holds | Stands on |
|---|---|---|
| `calls` | Spend, Lookup and Prove as single calls | `intake`, `guard`, `conns` |
| `streams` | Exchange, by WebSocket or gRPC | The same |
| `datagramserver` | Sealed datagrams. It was already a package | A backend that the top folder gives it |
| `reads` | Rounds, audits, status and health | `guard`, and the view in `dispatch`. Not the intake |
| `intake` | Admission, and the dispatchers' goroutines | `admission`, `dispatch` |
| `guard` | Who is calling over HTTP, and what they are charged | `conns`, `access` |
| `conns` | Sockets, TLS, the HTTP server, and turns at the cores | `access` |

Six files stayed at the top.

## Choices

| Option | Why not |
|---|---|
| Carriers hold the intake as an interface | It has one implementation, and each request would pay a dynamic call. They hold the pointer, where they held the `Gateway`'s |
| The intake asks the carriers how far behind they are | It would import them. The top folder passes it a function that returns a `Load` |
| One `Submit` for streams too | A stream reads the clock once for a whole message, and has a bound of its own between the caller's limits and admission. So there is `Offer`, the second half of `Submit` |
| The scheduler in a package of its own | Its turns are taken inside a connection's `Read`. Calls need one method of it |

None of these was built and timed. Private words went as the code moved:

| Was | Is |
|---|---|
| usher, line, newcomer | `Scheduler`, queue, handshake |
| stranger, estrange, crowd | unowned connection, disown, address group |
| door, visit, turn away | `guard.Handler`, `guard.Call`, refuse |
| greeter, heedless, give way | handshake limiter, ignores refusals, await idle |

## How it was checked

The tests that drive a whole gateway passed with no change, also under the race detector. The compiler's list of what escapes to the heap (`-gcflags=-m`), before and after, shows renamed types, inlined copies and
objects made once at the start. Speed was not measured.

Tests that set private fields of several parts had to change:

- Two hooks now go through the parts' own methods. A congested scheduler is one with an answer that queues itself again, and a used-up rate comes from offering requests.
- The tests of the signs and of the scheduler's fairness are each two tests, one on each side of the new border.
- `FuzzExchange` runs a real intake in a `synctest` bubble, where it had called the dispatcher's methods. In 12 s on 4 workers it made 61,000 runs, against 93,000.

One thing differs in the product: all of a gateway's dispatchers start their tags at one random serial, where each drew its own. A tag names its dispatcher, so they still cannot meet.

## What went wrong

The move was a script of renames. One of them turned the `%d` in an error message into `%h`. `go vet` caught it, and the messages before and after were then compared.
