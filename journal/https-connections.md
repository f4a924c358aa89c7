# What a new HTTPS connection costs

**The problem.** One phone in twenty uses HTTPS: it connects, makes one call and hangs up. That took a gateway 1,000 to 1,400 µs and
26 packets, which at the peak is a third of its processor time and a sixth of its packets ([roofline.md](roofline.md)). The aim was 500 µs.

**Decision.** Keep `crypto/tls` and `net/http`, and remove the packets that carry nothing. A connection now takes 12.6 packets in and
8.5 out, from 14.5 and 11.5. **Its processor time did not change, and is over twice the aim.** No HTTP server could meet that aim
on Go's TLS, as the handshake alone takes 510 µs.

## Method

The gateway and `bench --phone-share 1 --phone-carrier https` were in two network namespaces, joined by TUN devices and a relay that
delayed each packet by 30 ms. So the kernel's real TCP ran, with an MTU of 1,500 and no offloads. Each phone had its own device token.
The gateway had `GOMAXPROCS=4` and a P-256 certificate, and took 1,470 connections a second, a quarter of them lookups. Packets are the
device's counters, and time is the process's, over 5 to 8 s. The relay pays for the kernel's receiving.

Times in ranges are three runs on a quiet 32-core EPYC virtual machine without AVX-512 IFMA, which TLS does not use. The profile and the
single figures are from a shared machine that has it.

## The roofline

| For each connection, µs | In a loop, with warm caches | In the gateway's profile |
|---|---|---|
| ML-KEM: expanding the client's key, and encapsulating | 97 | 120 |
| X25519, twice | 86 to 126 | 115 |
| The certificate's signature | 43 | 80 |
| The rest of the handshake: key schedule, parsing, 400 allocations of 54 KB in all | About 100 | 195, with its reads and its write |
| **The handshake** | **355**, up to the server's flight | **510** |
| HTTP/2: its loop, its reader and its writes | | 320 |
| Go's scheduler, outside those | | 110 |
| The handler, with the token's check | | 110 |
| Accepting, dispatch, the shards' link and collection | | 110 |

Of the four parts of the handshake, `crypto/tls` lets a program replace only the signature. So X25519 in lanes cannot be used here.

The cost also depends on how often a thread goes to sleep between pieces of work. The same build took:

| Connections a second | Threads | µs each |
|---|---|---|
| 750 | 8 | 1,516 to 1,718 |
| 1,470 | 4 | 1,127 to 1,279 |
| 1,470 | 2 | 927 to 1,078 |
| 2,930 | 4 | 920 to 994 |

The fewest packets for a spend are 7 in and 5 out. In: SYN, a hello of two, the request, the acknowledgements of the server's flight
and of its settings, and the close. Out: SYN-ACK, a flight of two, the settings and the answer. ML-KEM is why the hello and the flight take two.

## What was done

Each row adds one change to the row above. The middle rows are single runs on the shared machine.

| | In | Out |
|---|---|---|
| Before | 14.5 | 11.5 |
| The listener delays acknowledgements. Linux sends each of a connection's first ones at once, even if a reply is about to leave | 14.4 | 10.4 |
| Writes are joined from the handshake on, not from the first request, so that SETTINGS and its acknowledgement share a packet | 13.9 | 9.6 |
| The last bytes go with the FIN, at both ends, and the SDK delays acknowledgements. `bench` shows neither: see below | 13.7 | 9.5 |
| A lone call's answer is announced, and leaves when it is whole. On a busy machine, half of the answers had outlasted the 1 ms hold between headers and body | 13.0 | 8.8 |
| The same, on the quiet machine | 12.6 | 8.5 |

Processor time was 1,133 to 1,187 µs before, and 1,127 to 1,186 after.

`bench` hides its sockets from the SDK, and resets them to spare its ports. With a copy that does neither, as an app would, packets fell
from about 15.8 in and 13.2 out to 11.7 and 9.7. For `curl` making a lookup with a web page's headers, they fell from about 12.6 and 9.6 to 11.4
and 6.4. One of those packets out was a frame that ended each answer to a page: such calls now take the same short cut as an app's.

Above the floor, there remain the probes, the gateway's acknowledgements of the hello and of the client's own for SETTINGS, and the client's of the SYN-ACK and the answer.

## What was not

| Option | Measured | Why not |
|---|---|---|
| An HTTP/2 server of our own, on `x/net`'s Framer: one goroutine a connection and one a call. Commit 0314659, with `-tags lean` | 1,000 to 1,062 µs, against 1,127 to 1,186. The same packets | That ninth is 7 µs a spend at the peak, before flow control, limits, timeouts and streaming, all of which would face the internet |
| HTTP/1.1 in the SDK | 948 to 993 µs; 11.2 packets in and 6.3 out | It has no probe, needs a connection for each call in flight, and does nothing for browsers |
| No probes while a spend waits for its round | 1,084 to 1,142 µs; 10.9 in and 7.6 out | They are how a phone [leaves a silent gateway](silent-gateways.md) within a second |
| Accepting only every 5 ms, so that handshakes run together | 1,094 to 1,283 µs, against 1,127 to 1,279 | No clear gain, and 5 ms more for a lookup |
| That, and reading in paced batches as streams do | 1,015 to 1,196 µs, against the same | 7% for up to 9 ms on every call |
| Deterministic signatures (RFC 6979), which hash with SHA-256 and not SHA-512 | 15 µs less in a loop; 1,113 to 1,143 in the gateway | It gives up the random part of the nonce for 1 to 4% |
| Session tickets | Not measured. They were already off | A new phone has none |

**Wrong guesses.** Fewer packets were expected to save processor time, and saved none that shows. HTTP/2's goroutines were expected to be
most of what lies outside the handshake, but even HTTP/1.1 leaves over 400 µs there.

## The tail

The Go SDK wastes no round trip: its request leaves with the handshake's last message. With 1% loss each way and one gateway, the p99
of spends was 1,715 to 1,802 ms before and 1,736 to 1,848 after, and that of lookups 1,220 ms in both. It is set by the 2% of phones that lose a SYN or
a SYN-ACK, which Linux sends again only after a second. Only a second dial shortens that. Without loss, the p99 is already 1,220 ms.

The TypeScript SDK was not measured. It pings a gateway before its first call, and a browser then asks for CORS permission, so by
its code a new browser waits two round trips more.
