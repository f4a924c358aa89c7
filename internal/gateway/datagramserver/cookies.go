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

// A cookie is good in the period in which it was made, and in the next.
const cookiePeriod = 8 * time.Second

type cookieSecret [32]byte

func newCookieSecret() (s cookieSecret) {
	_, _ = rand.Read(s[:]) // never fails
	return s
}

// cookieMaker makes and checks cookies for one goroutine. A cookie covers the ID
// as well as the address, so no two requests share one that could link them.
type cookieMaker struct {
	mac     hash.Hash
	scratch []byte
}

func (s *cookieSecret) maker() cookieMaker { return cookieMaker{mac: hmac.New(sha256.New, s[:])} }

func (c *cookieMaker) issue(to netip.AddrPort, id datagram.ID, now time.Time) datagram.Cookie {
	address := to.Addr().As16()
	b := binary.BigEndian.AppendUint64(c.scratch[:0], uint64(now.UnixNano()/int64(cookiePeriod)))
	b = append(binary.BigEndian.AppendUint16(append(b, address[:]...), to.Port()), id[:]...)
	c.mac.Reset()
	c.mac.Write(b)
	c.scratch = c.mac.Sum(b[:0])
	return datagram.Cookie(c.scratch)
}

// proves reports whether a message's cookie was lately sent to this address.
func (c *cookieMaker) proves(from netip.AddrPort, m datagram.Message, now time.Time) bool {
	if m.Cookie == (datagram.Cookie{}) {
		return false
	}
	for _, at := range [...]time.Time{now, now.Add(-cookiePeriod)} {
		if want := c.issue(from, m.ID, at); hmac.Equal(want[:], m.Cookie[:]) {
			return true
		}
	}
	return false
}
