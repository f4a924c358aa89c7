# Pings beside an open call have no limit

It was already among the known issues, with no test. It is still open, and no fix has been tried yet.

**How it shows.** A connection keeps one call open and sends 5,000 HTTP/2 pings at once. All are answered. Without the call, the gateway hangs up.

**Cause.** The gateway sees HTTP/2's own pings [only as bytes outside any call](explorer-files-have-no-limit.md), and counts none on a connection that a token owns.

**Test.** `TestOpenAFloodOfPingsBesideAnOpenCallIsHungUpOn`, in `internal/gateway`, is expected to fail.
