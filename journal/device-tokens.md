# Admitting phones, and their HTTPS

**The problem.** A token inside an app is shared by all its users, so one abuser had 31 of 40 honest spends refused. A phone's TLS
connection cost five times the rest of its spend. Behind a proxy, the health check dropped every gateway in a pause.

## Tokens

| Option | Verdict |
|---|---|
| **A JWT with Ed25519** | Chosen. Every server language makes one, and the vectors that check spends check it |
| ES256 as well | Not built. A batch needs the point R, which a JWT does not carry, so each would take 57 µs |
| CWT or PASETO | 100 bytes smaller, or fewer ways to go wrong, but few makers have the libraries |
| A MAC with a shared key | Cheapest, but any gateway could then mint tokens |

A JWT library checks one signature at a time, so the gateway parses the three parts itself. It knows one algorithm, and takes the key only from its own list.

`aud` must name the network, or a token for a test network would be good wherever its key is listed. It has 16 digits of the ID, as all 64 would take a token past the
175 bytes that the vectors check. Claims are read with `gjson`, since `encoding/json` let a claim named `SUB` replace `sub`.

| Batch | 1 | 16 | 64 | 256 |
|---|---|---|---|---|
| µs for a new device, with a load average over 100 | 310 | 43 | 25 to 27 | 19 |

A batch gathers for 3 ms, so 20,000 new devices a second make 60. A third of the time is JSON, and the stack that it needs.

**Limits without a record for each device.** A count-min sketch was dropped on paper: a day's quota makes every spend weigh for 86 s,
so at peak every cell fills and honest devices are refused. A table of 32,768 that forgets the least-used device can only err towards
admitting, and the maker's own limit bounds that. An abuser who sends slowly enough to be forgotten escapes its daily quota.

## HTTPS

A gateway on one core of a machine with a load average near 100, with 660 new connections a second. Alternating runs:

| µs a phone | First | Second |
|---|---|---|
| The second release | 883 | 873 |
| Now | 819 | 799 |

That is 8% less, but the gain did not last. On a quiet 32-core EPYC without IFMA, with four cores for the gateway and 1,500 spends a second,
the second release took 1,190, 1,095 and 1,006 µs a request. This one, with a token and the hybrid key exchange, took 1,178, 1,178 and 1,134.
So the aim of 400 is missed, and HTTPS is no cheaper than it was. Later runs there gave 1,069, 1,056 and 1,080 against 1,078, 1,171 and 1,115, and a busy machine
with IFMA 896 and 966 against 966 to 1,028. The hybrid key exchange alone is 31% of the profile, and `crypto/tls` has no hook for a faster one.

- No tickets, no keep-alive options and no Multipath TCP.
- **The hybrid key exchange stays.** "Now" was measured without it. It was put back, since a saving of under 8% does not pay for a weaker default.
- **HTTP/2 stays.** It is about a quarter of the profile, but browsers choose it, and without its pings a phone would wait 13 s for a silent gateway.
- What remains is Go's TLS (half: X25519 14%, the signature 12%) and system calls (a fifth).
- A busy gateway refuses at the hello, as refusing the call after it would save under a fifth.

## Proxies

The health check is on the client port, which a balancer can already reach. It fails only when the gateway hears nobody. Neither
configuration repeats a request, because a second gateway's refusal would reach the client as if it were the only try. The PROXY protocol is
not read, so a proxy that passes TLS through hides clients' addresses.
