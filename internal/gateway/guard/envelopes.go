package guard

import (
	"io"

	pb "keelstone.example/keelstone/api/keelstone/v1"
)

// prefixBytes come before each message of a gRPC or Connect stream: a byte of flags, and the message's size.
const prefixBytes = 5

// envelopedBody is the body of Exchange. It ends at the prefix of a message that is too large.
// The RPC library refuses such a message, but would first read it to its end, for up to 4 GiB.
type envelopedBody struct {
	io.ReadCloser
	prefixRead int
	size       uint32 // as the prefix says, and once that is whole, what is left of the message
}

func (b *envelopedBody) Read(p []byte) (int, error) {
	if b.prefixRead == prefixBytes && b.size == 0 {
		b.prefixRead = 0
	}
	if b.prefixRead < prefixBytes {
		return b.readPrefix(p)
	}
	if b.size > pb.MaxRequestBytes {
		return 0, io.EOF
	}
	n, err := b.ReadCloser.Read(p[:min(len(p), int(b.size))])
	b.size -= uint32(n)
	return n, err
}

func (b *envelopedBody) readPrefix(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p[:min(len(p), prefixBytes-b.prefixRead)])
	for _, next := range p[:n] {
		b.size = b.size<<8 | uint32(next) // the last byte shifts the flags out
	}
	b.prefixRead += n
	return n, err
}
