// Package records protects one direction of a connection whose TLS 1.3 handshake is over.
//
// It is TLS's own scheme, AES-128-GCM with a count for the nonce, under a key that TLS exports (RFC 8446,
// section 7.5). But crypto/tls copies each byte twice at either end. Here bulk is sealed from where
// it lies into the socket's buffer, and opened from there into its message.
//
//	record = length of the plaintext (u16) | ciphertext | tag (16)
//
// A record that is changed, lost, repeated or out of order fails its tag. As TLS's close is not used
// either, whatever is carried must show by itself where it ends.
package records

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
)

const (
	headerSize, tagSize = 2, 16
	maxPlain            = math.MaxUint16
	maxRecord           = headerSize + maxPlain + tagSize
	// bufferSize is the most that one system call moves.
	bufferSize = 2 * maxRecord
	// A write of worthARecord bytes is not copied in beside others.
	worthARecord = 2 << 10
	// recordsPerKey are at most 64 GiB, a fifth of what RFC 8446 allows.
	recordsPerKey = 1 << 20
)

// ErrForged is for a record that the peer did not send at this place.
var ErrForged = errors.New("a record does not match its tag")

// Key protects the records in one direction of one connection.
type Key struct {
	secret []byte
	aead   cipher.AEAD
	count  uint64
	nonce  [12]byte
}

// Export returns the key that both ends of a connection get for a label.
func Export(c *tls.Conn, label string) (*Key, error) {
	state := c.ConnectionState()
	secret, err := state.ExportKeyingMaterial(label, nil, sha256.Size)
	return &Key{secret: secret}, err
}

// next returns the cipher and nonce of the next record.
func (k *Key) next() (cipher.AEAD, []byte) {
	if k.count%recordsPerKey == 0 {
		// None of these fails with these sizes.
		key, _ := hkdf.Expand(sha256.New, k.secret, "key", 16)
		k.secret, _ = hkdf.Expand(sha256.New, k.secret, "next", sha256.Size)
		block, _ := aes.NewCipher(key)
		k.aead, _ = cipher.NewGCM(block)
	}
	binary.BigEndian.PutUint64(k.nonce[4:], k.count)
	k.count++
	return k.aead, k.nonce[:]
}

var buffers = sync.Pool{New: func() any { return new([bufferSize]byte) }}

// Writer seals what it is given. It has a buffer only from a write until the next flush,
// so a node that sends to many uses a few, which stay in the processor's cache. After an error it is of no more use.
type Writer struct {
	to  io.Writer
	key *Key
	// buffer has whole records, and then from open on, room for a header and plaintext that has yet to be sealed.
	buffer []byte
	open   int
}

// NewWriter takes a key that nothing else seals with.
func NewWriter(to io.Writer, key *Key) *Writer { return &Writer{to: to, key: key} }

func (w *Writer) Write(p []byte) (int, error) {
	for piece := range slices.Chunk(p, maxPlain) {
		if len(w.buffer)+len(piece)+2*(headerSize+tagSize) > bufferSize {
			if err := w.Flush(); err != nil {
				return 0, err
			}
		}
		if w.buffer == nil {
			w.buffer = buffers.Get().(*[bufferSize]byte)[:headerSize]
		}
		if len(piece) >= worthARecord || len(w.unsealed())+len(piece) > maxPlain {
			w.seal(w.unsealed())
		}
		if len(piece) >= worthARecord {
			w.seal(piece)
		} else {
			w.buffer = append(w.buffer, piece...)
		}
	}
	return len(p), nil
}

func (w *Writer) unsealed() []byte { return w.buffer[w.open+headerSize:] }

// seal makes a record at open, of what is unsealed or, if nothing is, of any bytes.
func (w *Writer) seal(plain []byte) {
	if len(plain) == 0 {
		return
	}
	binary.BigEndian.PutUint16(w.buffer[w.open:], uint16(len(plain)))
	aead, nonce := w.key.next()
	sealed := aead.Seal(w.buffer[:w.open+headerSize], nonce, plain, nil)
	w.buffer, w.open = append(sealed, make([]byte, headerSize)...), len(sealed)
}

// Flush writes all that it has been given.
func (w *Writer) Flush() error {
	if w.buffer == nil {
		return nil
	}
	w.seal(w.unsealed())
	_, err := w.to.Write(w.buffer[:w.open])
	buffers.Put((*[bufferSize]byte)(w.buffer[:bufferSize]))
	w.buffer, w.open = nil, 0
	return err
}

// Reader gives only bytes whose record it has checked. After an error it is of no more use.
type Reader struct {
	from io.Reader
	key  *Key
	// buffer grows with the traffic. It holds plain, and then sealed.
	buffer, plain, sealed []byte
}

// NewReader takes a key that nothing else opens with.
func NewReader(from io.Reader, key *Key) *Reader {
	buffer := make([]byte, worthARecord)
	return &Reader{from: from, key: key, buffer: buffer, sealed: buffer[:0]}
}

func (r *Reader) Read(p []byte) (int, error) {
	if len(r.plain) == 0 && len(p) > 0 {
		record, err := r.nextRecord()
		if err != nil {
			return 0, err
		}
		into, fits := record, len(record)-tagSize <= len(p)
		if fits {
			into = p
		}
		aead, nonce := r.key.next()
		plain, err := aead.Open(into[:0], nonce, record, nil)
		if err != nil || len(plain) == 0 { // no Writer makes an empty one, and no budget would count it
			return 0, ErrForged
		}
		if fits {
			return len(plain), nil
		}
		r.plain = plain
	}
	n := copy(p, r.plain)
	r.plain = r.plain[n:]
	return n, nil
}

// nextRecord returns one without its header.
func (r *Reader) nextRecord() ([]byte, error) {
	if err := r.fill(headerSize); err != nil {
		return nil, err
	}
	size := headerSize + int(binary.BigEndian.Uint16(r.sealed)) + tagSize
	if err := r.fill(size); err != nil {
		return nil, err
	}
	record := r.sealed[headerSize:size]
	r.sealed = r.sealed[size:]
	return record, nil
}

// fill reads until sealed has so many bytes.
func (r *Reader) fill(size int) error {
	have := len(r.sealed)
	if have >= size {
		return nil
	}
	if have == 0 || cap(r.sealed) < size {
		if len(r.buffer) < 2*size {
			r.buffer = make([]byte, min(4*size, bufferSize))
		}
		r.sealed = r.buffer[:copy(r.buffer, r.sealed)]
	}
	n, err := io.ReadAtLeast(r.from, r.sealed[have:cap(r.sealed)], size-have)
	r.sealed = r.sealed[:have+n]
	return err
}
