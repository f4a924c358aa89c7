package turns

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"time"

	"keelstone.example/keelstone/internal/datagram"
)

// stage is how far the holder of a ticket has come.
type stage uint8

const (
	joined   stage = iota // it has been given its place
	returned              // it has come back at least once
	called                // it has been told to come in
	stages
)

// place names one turn. Its run tells it from those that the gateway gave before it last started.
type place struct {
	run    uint16
	number uint32
	// passed is set if it was called in at once, and never stood in line. Such turns are numbered apart.
	passed bool
}

// ticket is all that is known of a phone in the line. The phone keeps it.
type ticket struct {
	place
	stage stage
	// due is the Unix second in which its holder was told to come.
	due uint32
	// followers is about how many had joined behind it by then.
	followers uint32
}

const (
	// grace is how late a holder may come, as after a silence or while its app was in the background.
	grace = time.Minute
	// longestWait bounds the line, whatever a phone's patience.
	longestWait = time.Hour
)

func secondOf(t time.Time) uint32 { return uint32(t.Unix()) }

func (t ticket) dueAt() time.Time { return time.Unix(int64(t.due), 0) }

// seal enciphers a ticket as one block. Three bytes of it must decipher to zeros, and its time
// to the present hour, so one guess in 2^50 passes. Nor can an onlooker link a phone's tickets.
type seal struct {
	block cipher.Block
	plain datagram.Ticket // here, so that the cipher's arguments need no allocation
}

// followers are kept in two bytes, in units of followerUnit.
const zerosAt, followerUnit = 13, 256

// passedBit shares the stage's byte.
const passedBit = 0x80

func newSeal(secret []byte) *seal {
	key := sha256.Sum256(append([]byte("keelstone/turns1\x00"), secret...))
	block, _ := aes.NewCipher(key[:]) // cannot fail with a key of this size
	return &seal{block: block}
}

func (s *seal) close(t ticket) datagram.Ticket {
	b := &s.plain
	clear(b[:])
	binary.BigEndian.PutUint16(b[0:], t.run)
	binary.BigEndian.PutUint32(b[2:], t.number)
	binary.BigEndian.PutUint32(b[6:], t.due)
	if b[10] = byte(t.stage); t.passed {
		b[10] |= passedBit
	}
	binary.BigEndian.PutUint16(b[11:], uint16(min(t.followers/followerUnit, math.MaxUint16)))
	s.block.Encrypt(b[:], b[:])
	return *b
}

// open reports whether a ticket is this gateway's, and in date.
func (s *seal) open(shown datagram.Ticket, now time.Time) (t ticket, ok bool) {
	if shown == (datagram.Ticket{}) {
		return t, false
	}
	b := &s.plain
	*b = shown
	s.block.Decrypt(b[:], b[:])
	t.run, t.number, t.due = binary.BigEndian.Uint16(b[0:]), binary.BigEndian.Uint32(b[2:]), binary.BigEndian.Uint32(b[6:])
	t.stage, t.passed, t.followers = stage(b[10]&^passedBit), b[10]&passedBit != 0, uint32(binary.BigEndian.Uint16(b[11:]))*followerUnit
	wait := t.dueAt().Sub(now)
	return t, [len(b) - zerosAt]byte(b[zerosAt:]) == [len(b) - zerosAt]byte{} && t.stage < stages && wait > -grace && wait <= longestWait
}
