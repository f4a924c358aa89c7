# Pings beside an open call had no limit

**Found by** the author of [the limit on pings](explorer-files-have-no-limit.md), a model, who left it among the known issues.

**How it showed.** A connection kept one call open and sent 5,000 HTTP/2 pings at once. All were answered. So it went for settings, window updates, empty data and frames of no known type, and on any connection that a token owned.

**Cause.** The HTTP/2 library answers these unseen. The gateway guessed at them from the bytes that came outside any call.

**Fix.** The guess is deleted. The gateway reads the frames' headers as they pass, within TLS too (`conns/frames.go`). Each call, and each frame of an answer, pays for a few, since gRPC clients ping after data to size their windows. The rest count as probes, 100 a second.

**Tests.** `TestAFloodOfPingsBesideAnOpenCallIsHungUpOn`, which was an expected failure, and `TestAFloodOfOtherFramesIsHungUpOn`. Both run with and without TLS, and failed before. `TestPingsThatFollowAnswersAreNoFlood` keeps honest clients safe.

**Cost.** `net/http` hands HTTP/2 nothing but a `*tls.Conn`, so the gateway now serves it with `golang.org/x/net/http2`, which is the source of that copy and is marked as deprecated. There is an atomic addition for most frames. It was not measured. A new connection may send about 3,000 pings at once, and not 2,300.

**Not taken.** Counting the bytes that no handler has read. A sound client may be a whole window ahead, which is 60,000 pings.
