# What the code assumes of its libraries and of the file system

Each row was checked by reading the named source or manual page, not by experiment, unless it names a test. Versions: Go 1.26.8,
etcd raft v3.7.0, connect v1.21.1, gorilla/websocket v1.5.3, fxamacker/cbor v2.10.0, Linux man-pages 6.03. Check the Raft rows again before
any upgrade: several rest on behaviour that the library does not document. There is no storage library in the product; the log and the leaf
store use the file system directly.

Three assumptions were wrong or missing. They are in bold.

## etcd's Raft (`internal/consensus/shardlog`)

| Assumption | Where checked | Result |
|---|---|---|
| A heartbeat with no commit index commits nothing. One with it can commit a stale tail, or panic on a short log | `raft.go`: `handleHeartbeat`, `sendHeartbeat`; `log.go`: `commitTo` | True |
| An append commits no further than its own last entry and the commit index that it carries, which we set to the mark | `log.go`: `maybeAppend` | True |
| An append that conflicts with a committed entry panics, so `canStore` must stop it first | `maybeAppend` | True |
| A rejection at or below a follower's `Match` is ignored for ever | `tracker/progress.go`: `MaybeDecrTo` | True |
| Removing a voter and adding it again resets `Match` to 0 | `confchange.go`: `initProgress` | True. Between the two, `switchToConfig` may commit on the smaller set. That is 2 of 2, or 3 of 4, which is still a majority of the shard. Undocumented use |
| A vote with the context `CampaignTransfer` overrides the leader's lease, and `MsgTimeoutNow` campaigns with no pre-vote | `raft.go`: `campaignTransfer`, `Step`, `stepFollower` | True. The string is an unexported constant |
| `MsgForgetLeader` clears the leader and keeps the term | `stepFollower` | True unless reads are lease-based, which we do not set |
| A message of term 0 skips the term checks, so peers' must be dropped | `Step` | True |
| `RawNode.Step` fails only for a local type from a peer, or a response from a non-member; and for proposals, which do not go through our `step` | `rawnode.go` | True |
| Acknowledgements and votes travel as responses of `MsgStorageAppend`, so holding those until the sync is enough | `raft.go`: `send`; `rawnode.go`: `readyWithoutAccept` | True. The documentation asks that *all* responses wait. We answer `MsgStorageAppendResp`, rejections and pre-votes at once, as none promises that anything is stored, and our `Storage` already shows the entries |
| `Storage.Entries` may return fewer entries than asked for, but at least one | `storage.go`; `log.go`: `slice`, `scan` | True |
| A snapshot that the log already reaches restores nothing | `raft.go`: `restore` | True |
| The election timeout comes from a random source that we cannot seed | `globalRand` | True. So only leaders are ticked |

## Connect and net/http (`client`, `internal/gateway`)

| Assumption | Where checked | Result |
|---|---|---|
| A dial error means that the spend never left, although the transport retries by itself | `net/http`: `shouldRetryRequest`, `isReplayable`, `http2canRetryError`, `setGoAway` | A POST is repeated only if nothing was written, or the server refused the stream or said in GOAWAY that it never took it. HTTP/2 also repeats after a peer's PROTOCOL_ERROR; a proxy that sent that after forwarding would make *refused* wrong, as any lying gateway can |
| An empty message never reaches the codec, so the buffer must be cleared first | `envelope.go`: `Unmarshal` | True |
| The bytes given to a codec are pooled, and must be copied | `envelope.go`, `protocol_connect.go` | True. `Codec.Unmarshal` copies |
| `WithReadMaxBytes` bounds a message, in streams and in single calls | `envelope.go`, `protocol_connect.go` | True |
| One goroutine may send while another receives | `StreamingClientConn` | Documented |
| **`CloseRequest` and `CloseResponse` may run beside `Send` and `Receive`** | `StreamingClientConn`; `duplex_http_call.go`: `CloseWrite`, `CloseRead` | The documentation says no. In this version they only close a pipe and a response body, which is safe. Kept, with a comment |

## WebSocket

| Assumption | Where checked | Result |
|---|---|---|
| One reader and one writer at a time; `Close` and `WriteControl` from anywhere | `doc.go` | Documented |
| `Upgrade` clears the server's deadlines | `server.go` | True |
| `SetReadLimit` bounds a message across its fragments | `conn.go` | True |
| A `Dialer` with no `Proxy` ignores the environment | `client.go` | True |
| **A deadline in the past, set on the socket, ends all later writes** | `conn.go`: `write` | False: each write sets the deadline again. Fixed; `TestAWriteThatOutlivesTheCutOffIsEnded` |

## CBOR (`internal/cluster/wire`)

| Assumption | Where checked | Result |
|---|---|---|
| A decoded message shares no bytes with its head, which the transport reuses | `decode.go`: `fillByteString` | True |
| Bytes after the value, invalid UTF-8 and nesting past 32 levels are errors | `valid.go`, `decode.go` | True by default |
| Nothing depends on one value having one encoding | `decode.go` | It must not: repeated keys are taken, names match in any case, and a byte string of the wrong length is padded or cut to fit an array. Everything signed or hashed is built from decoded fields, in fixed layouts |
| **A bound on a message's bytes bounds its memory** | `decode.go`: an array is allocated whole, up to 131,072 elements | False: 100,018 bytes decoded to 48.8 MB. Fixed for certifiers, and [later for all](bugs/small-message-exhausts-memory.md); `TestASmallMessageFromACertifierCannotTakeMuchMemory` |

## The file system (`internal/sys/disk`)

| Assumption | Where checked | Result |
|---|---|---|
| `fdatasync` flushes the drive's cache, and a changed size | fsync(2) | True |
| A new or renamed file needs its directory synced too | fsync(2) | True. `Replace`, log segments, cells and the history do it |
| `rename` replaces a file in one step | rename(2) | True for other processes. The page says nothing of crashes: that is left to the file system's journal |
| `O_DIRECT` makes nothing durable by itself | open(2) | True. Every direct write that is acknowledged is synced |
| `O_DIRECT` can be set after opening | fcntl(2) | True. If it is refused, the file stays cached and correct |
| Alignment to 4,096 bytes is enough | open(2) | For logical blocks up to that size. Otherwise a write fails with EINVAL, or is cached |
| No direct transfer runs during a `fork` | open(2) | Only the supervisor starts processes, and it is not a node |
| After a failed sync the cached pages cannot be trusted | fsync(2) says only that the error is reported; posix_fadvise(2) that dropping pages is advice | Not settled by the manual. The node stops, and never retries the sync. Dropping the cache is a second defence only |
| Writes into a range from `fallocate` cannot run out of space | fallocate(2) | Promised there. Copy-on-write file systems are known not to keep it for overwrites; not checked |
| Overwriting a block needs no new space, so a certifier votes on a full disk | No manual promises it | Only ext4 has been run. If it fails, the certifier stops without signing |
| A torn write harms no block but those being written | No manual promises it | Log records and cell copies start on 4,096-byte boundaries for that reason |
| On macOS `File.Sync` uses `F_FULLFSYNC` | Go: `internal/poll/fd_fsync_darwin.go` | True, but it falls back to plain `fsync` where that is unsupported, as on SMB |
| `F_NOCACHE` and `F_PREALLOCATE` on macOS | Not checked: no manual or machine was at hand | Compiled, never run. Both affect only speed and when a full disk is noticed |
