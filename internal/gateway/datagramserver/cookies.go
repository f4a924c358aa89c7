package datagramserver

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"net/netip"
	"time"

	"keelstone.example/keelstone/internal/datagram"
)

const (
	cookieLife = 12 * time.Second
	// A cookie is a MAC, and from byte timeAt the low 16 bits of its time in milliseconds.
	timeAt = 14
)

// cookieSecret also starts the cookies' clock. That never steps, as a step would pass for a change in the link's queue.
type cookieSecret struct {
	key  [16]byte
	born time.Time
}

func newCookieSecret() (s cookieSecret) {
	_, _ = rand.Read(s.key[:]) // never fails
	s.born = time.Now()
	return s
}

// cookieMaker makes and checks cookies. A cookie covers the ID
// as well as the address, so no two requests share one that could link them.
type cookieMaker struct {
	cookieSecret
}

func (s *cookieSecret) maker() cookieMaker { return cookieMaker{*s} }

func (c *cookieMaker) clock(now time.Time) int64 { return now.Sub(c.born).Milliseconds() }

func (c *cookieMaker) issue(to netip.AddrPort, id datagram.ID, now time.Time) (cookie datagram.Cookie) {
	address := to.Addr().As16()
	// The key can simply come first, since every message has one length. That is one block to hash, where HMAC has two and more upkeep.
	b := binary.BigEndian.AppendUint64(append(make([]byte, 0, sha256.BlockSize), c.key[:]...), uint64(c.clock(now)))
	b = append(binary.BigEndian.AppendUint16(append(b, address[:]...), to.Port()), id[:]...)
	mac := sha256.Sum256(b)
	copy(cookie[:], mac[:])
	binary.BigEndian.PutUint16(cookie[timeAt:], uint16(c.clock(now)))
	return cookie
}

// age returns how long ago a message's cookie was sent, and whether that was lately and to this address.
func (c *cookieMaker) age(from netip.AddrPort, m datagram.Message, now time.Time) (age time.Duration, proven bool) {
	age = time.Duration(uint16(c.clock(now))-binary.BigEndian.Uint16(m.Cookie[timeAt:])) * time.Millisecond
	if m.Cookie == (datagram.Cookie{}) || age > cookieLife {
		return 0, false
	}
	if want := c.issue(from, m.ID, now.Add(-age)); !hmac.Equal(want[:], m.Cookie[:]) {
		return 0, false
	}
	return age, true
}
