package datagramserver

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"hash"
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
	key  [32]byte
	born time.Time
}

func newCookieSecret() (s cookieSecret) {
	_, _ = rand.Read(s.key[:]) // never fails
	s.born = time.Now()
	return s
}

// cookieMaker makes and checks cookies for one goroutine. A cookie covers the ID
// as well as the address, so no two requests share one that could link them.
type cookieMaker struct {
	mac     hash.Hash
	born    time.Time
	scratch []byte
}

func (s *cookieSecret) maker() cookieMaker {
	return cookieMaker{mac: hmac.New(sha256.New, s.key[:]), born: s.born}
}

func (c *cookieMaker) clock(now time.Time) int64 { return now.Sub(c.born).Milliseconds() }

func (c *cookieMaker) issue(to netip.AddrPort, id datagram.ID, now time.Time) (cookie datagram.Cookie) {
	address := to.Addr().As16()
	b := binary.BigEndian.AppendUint64(c.scratch[:0], uint64(c.clock(now)))
	b = append(binary.BigEndian.AppendUint16(append(b, address[:]...), to.Port()), id[:]...)
	c.mac.Reset()
	c.mac.Write(b)
	c.scratch = c.mac.Sum(b[:0])
	copy(cookie[:], c.scratch)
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
