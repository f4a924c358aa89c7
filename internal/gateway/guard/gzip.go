package guard

import (
	"compress/gzip"
	"fmt"
	"io"
	"math"

	"connectrpc.com/connect"
)

// MaxInflatedCall bounds a single call once it is decompressed. Its caller has paid
// only for a small body, and the largest real one, a Prove in JSON, is under 5 KiB.
const MaxInflatedCall = 2 * SmallBody

// TakeGzip accepts messages in gzip that hold up to limit bytes. Answers are
// never compressed: proofs are hashes, so that would only cost time.
func TakeGzip(limit int) connect.HandlerOption {
	return connect.WithHandlerOptions(
		connect.WithCompression("gzip",
			func() connect.Decompressor { return &inflater{limit: limit} },
			func() connect.Compressor { return gzip.NewWriter(io.Discard) }),
		connect.WithCompressMinBytes(math.MaxInt),
	)
}

// inflater fails at its limit. The RPC library has a limit too, but goes on to
// decompress the rest, which can be a thousand times what was sent.
type inflater struct {
	gzip.Reader
	limit, inflated int
}

func (z *inflater) Reset(r io.Reader) error {
	z.inflated = 0
	return z.Reader.Reset(r)
}

func (z *inflater) Read(p []byte) (int, error) {
	n, err := z.Reader.Read(p[:min(len(p), z.limit+1-z.inflated)])
	z.inflated += n
	if z.inflated > z.limit {
		return 0, Exhausted(fmt.Sprintf("the message is larger than %d KiB once decompressed", z.limit>>10))
	}
	return n, err
}
