# The Go client read empty WebSocket fragments without limit

**Found by** a model that read the code, after [the same bug in the gateway](endless-websocket-fragments.md).

**How it showed.** In a test, the client read a message of a million empty fragments.

**Cause.** The library's limit counts content, and it skips empty fragments without returning.

**Fix.** A message may take 1 MiB with its framing, which is 16 times the largest content. After that the stream is lost, as after any failed read.

**Test.** `TestAStreamEndsAtAMessageOfEndlessEmptyFragments` fails without it.

**Cost.** None.

**Left.** Until then the fragments count as signs of life, as all bytes do, since a message may take seconds to cross a full link. That gives a liar nothing new: it can send heartbeats, and a request [stops relying on its gateway](../../docs/reference/requests.md) whatever that says.
