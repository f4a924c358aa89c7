package datagramserver

import (
	"crypto/ecdh"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"sync/atomic"
	"time"

	"keelstone.example/keelstone/internal/datagram"
	"keelstone.example/keelstone/proof"
)

// key is a sealing key. It is never stored, so a restart or two days put past requests out of reach.
type key struct {
	*datagram.Opener
	born  time.Time
	early earlyRequests
}

// clock is in Unix milliseconds. Unlike the wall clock it never steps back, which would make old stamps good again.
func (k *key) clock(now time.Time) int64 { return k.born.UnixMilli() + now.Sub(k.born).Milliseconds() }

// keyRing is immutable.
type keyRing struct {
	// keys has the key that is announced, and then the one before it, if any.
	keys []*key
	// announcement is nil if the certificate cannot make one.
	announcement []datagram.Part
}

type keys struct {
	network proof.Hash
	ring    atomic.Pointer[keyRing]
}

// refresh signs the time, and makes a new key every KeyLife. The key before it
// still opens requests for as long as its last announcement is good. A failure
// that lasts is returned once.
func (k *keys) refresh(now time.Time, certificate *tls.Certificate) error {
	old, ring := k.ring.Load(), new(keyRing)
	if old != nil {
		ring.keys = old.keys
	}
	if old == nil || now.Sub(old.keys[0].born) >= datagram.KeyLife {
		private, _ := ecdh.X25519().GenerateKey(rand.Reader) // never fails
		newest := &key{Opener: datagram.NewOpener(k.network, private), born: now}
		ring.keys = append([]*key{newest}, ring.keys[:min(len(ring.keys), 1)]...)
	}
	var err error
	ring.announcement, err = announce(k.network, ring.keys[0], now, certificate)
	k.ring.Store(ring)
	if old != nil && old.announcement == nil {
		return nil
	}
	return err
}

func announce(network proof.Hash, k *key, now time.Time, certificate *tls.Certificate) ([]datagram.Part, error) {
	a, err := datagram.Announce(network, k.Public, k.clock(now), certificate)
	if err != nil {
		return nil, err
	}
	parts := datagram.Split(nil, a.Encode(), datagram.MaxSize)
	if parts == nil {
		return nil, errors.New("the certificate chain is too long")
	}
	return parts, nil
}

func (r *keyRing) find(id datagram.KeyID) *key {
	for _, k := range r.keys {
		if datagram.KeyID(k.Public[:]) == id {
			return k
		}
	}
	return nil
}
