# A proxy could cache a store's "no such record"

**Found by** reading, by a model. It was not shown on a real proxy.

**Cause.** `StoreHandler` forbade caching only on answers with a body. HTTP lets a cache keep a 204 by default, and Go's `HTTPStore` did not ask it not to. Names are keyed by the seed, so accounts shared only the stamp's URL. Within an account, a kept 204 hid a record that was stored later: `Sync` failed, or a second device signed a bill again, of which the guard let one payment commit.

**Fix.** Every answer, and every request of Go's, says `no-store`. TypeScript's requests already did. **Cost.** None.

**Test.** `TestNoProxyMayKeepAStoresAnswer`, which failed before.
