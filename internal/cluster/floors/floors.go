// Package floors keeps an old copy of a certifier's folder from bringing back an approval that was withdrawn.
//
// Each approval has a serial, and a seat's floor is the least serial that still counts. Checkers' keys are revoked one
// by one: see revocations.go. The seat signs its floors and revocations, and its peers store them. They show them
// to it as it catches up, so no liar can add one, and one honest peer is enough.
package floors

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"time"

	"keelstone.example/keelstone/internal/cluster/loop"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/proof"
)

func init() { wire.Register[Note]() }

const (
	// file, in a certifier's data folder, holds every seat's Set. It is made only once some seat has approved something.
	file        = "floors"
	fileVersion = 1

	tellEvery = time.Second
	// agreementLasts is how long a peer's digest is believed. One that has lost its disk may send no other.
	agreementLasts = 3 * tellEvery
	// checkedPerNote bounds the work of a peer that signs ever new revocations. The rest come with its next note.
	checkedPerNote = roster.MaxCheckers

	// firstSerial stands for that of an approval which an earlier release signed with none.
	firstSerial = 2
	// FirstWithdrawal stands for that of such a release's file which withdraws one.
	FirstWithdrawal = firstSerial | 1
)

// Kind is one thing that a certifier's operator approves.
type Kind int

// The kinds of approval.
const (
	Checkers Kind = iota // its floor rises only to that of a CheckerList
	ColdStart
	Committee
	kinds
)

func (k Kind) String() string { return [kinds]string{"checkers", "cold start", "committee"}[k] }

// Floor is a seat's signed word that its approvals of one kind count only from this serial on.
type Floor struct {
	Serial    int64
	Signature proof.Signature
}

// Set is what one seat has withdrawn.
type Set struct {
	Floors  [kinds]Floor `cbor:",omitzero"`
	Revoked Revocations  `cbor:",omitempty"`
}

// Note tells a peer the sender's Set, and what it has of the peer's own.
type Note struct {
	Mine, Yours Set `cbor:",omitzero"`
	// Digest covers the revocations of both, which are left out while the peer's digest is the same.
	Digest proof.Hash `cbor:",omitzero"`
}

func statement(network proof.Hash, kind Kind, serial int64) []byte {
	return fmt.Appendf(nil, "keelstone/floor1 %s %d %d", network, kind, serial)
}

// seatFloors lasts for as long as the seat has that key.
type seatFloors struct {
	Key     proof.PublicKey
	Set     [kinds]Floor
	Revoked Revocations `cbor:",omitempty"`
}

type allFloors [roster.Seats]seatFloors

// File is the name under which a certifier stores them.
const File = file

func load(data disk.FS) (all allFloors, err error) {
	stored, err := disk.ReadFile(data, file)
	if errors.Is(err, fs.ErrNotExist) {
		return all, nil
	}
	if err == nil {
		err = wire.Unpack(fileVersion, stored, &all)
	}
	return all, err
}

func (a *allFloors) of(key proof.PublicKey) Set {
	for _, held := range a {
		if held.Key == key {
			return Set{held.Set, held.Revoked}
		}
	}
	return Set{}
}

// Stored returns what a certifier has stored for the seat with this key.
func Stored(data disk.FS, key proof.PublicKey) (Set, error) {
	all, err := load(data)
	return all.of(key), err
}

// Reaches reports whether an approval with this serial counts under a floor.
func Reaches(serial, floor int64) bool { return max(serial, firstSerial) >= floor }

// SerialAfter numbers an approval that is to replace all up to last. It goes by the time, which keeps the order
// among several copies of a folder. It is even, so that an odd floor can say that nothing is approved.
func SerialAfter(last int64) int64 { return (max(last, time.Now().UnixMilli()) | 1) + 1 }

// Book is the floors that one certifier knows. Its methods are called on the loop.
type Book struct {
	env  loop.Env
	self roster.Node
	all  allFloors

	signing        [kinds]loop.Awaited
	checks         *loop.Spacer
	nextTell       time.Duration
	dirty, storing bool
	warned         [kinds]bool
	ended          []string // the checkers in the folder's list that do not count, as last logged
	heard          [roster.Seats]heardDigest
}

type heardDigest struct {
	digest proof.Hash
	until  time.Duration
}

// Open reads a certifier's floors. If they cannot be read, its peers have them too.
func Open(env loop.Env) *Book {
	all, err := load(env.FS)
	if err != nil {
		env.Log.Warn("cannot read which approvals were withdrawn, so that is taken from peers", "file", file, "error", err)
	}
	self, _ := env.Roster().Node(env.Name)
	return &Book{env: env, self: self, all: all, checks: loop.NewSpacer(tellEvery / 4)}
}

// Counts takes the serial of an approval in the folder, and reports whether no later one is known to have replaced it.
func (b *Book) Counts(kind Kind, serial int64) bool {
	b.raiseOwn(kind, max(serial, firstSerial))
	counts := Reaches(serial, b.Of(b.self).Floors[kind].Serial)
	if !counts && !b.warned[kind] {
		b.env.Log.Error(withdrawnSince, "of", kind.String())
	}
	b.warned[kind] = !counts
	return counts
}

// Checkers takes the list in the folder, and returns the keys that count.
func (b *Book) Checkers(list CheckerList) map[string]proof.PublicKey {
	b.raiseOwn(Checkers, list.Floor)
	if b.takeRevocations(b.self, list.Revoked, MaxRevocations) {
		b.nextTell = 0
	}
	keys := list.InForce(b.Of(b.self))
	ended := slices.DeleteFunc(slices.Sorted(maps.Keys(list.Approved)), func(name string) bool { return keys[name] == list.Approved[name].Key })
	if len(ended) > 0 && !slices.Equal(ended, b.ended) {
		b.env.Log.Error(withdrawnSince, "of", Checkers.String(), "checkers", ended)
	}
	b.ended = ended
	return keys
}

const withdrawnSince = "an approval in this folder was withdrawn or replaced since, so it counts for nothing: approve again if it is wanted"

// Withdraw ends the present approval, for a kind that is withdrawn by deleting its file.
func (b *Book) Withdraw(kind Kind) {
	if serial := b.Of(b.self).Floors[kind].Serial; serial > 0 {
		b.raiseOwn(kind, serial|1)
	}
}

func (b *Book) raiseOwn(kind Kind, serial int64) {
	if serial > b.Of(b.self).Floors[kind].Serial {
		b.put(b.self, kind, Floor{Serial: serial})
		b.signOwn()
	}
}

// signOwn signs the seat's floors that lack it. With a key in an agent they bind the seat at once, and count for its peers a little later.
func (b *Book) signOwn() {
	for kind, floor := range b.Of(b.self).Floors {
		if floor.Serial == 0 || floor.Signature != (proof.Signature{}) {
			continue
		}
		if made := b.signing[kind].Get(b.env, "floors", b.signOwn, statement(b.env.Network.ID, Kind(kind), floor.Serial)); made != nil {
			b.put(b.self, Kind(kind), Floor{floor.Serial, made[0]})
			b.nextTell = 0
		}
	}
}

func (b *Book) put(seat roster.Node, kind Kind, floor Floor) {
	set := b.Of(seat)
	set.Floors[kind] = floor
	b.keep(seat, set)
}

func (b *Book) keep(seat roster.Node, set Set) {
	b.all[seat.Index], b.dirty = seatFloors{proof.PublicKey(seat.Key), set.Floors, set.Revoked}, true
}

// Of returns a seat's floors and revocations.
func (b *Book) Of(seat roster.Node) Set { return b.all.of(proof.PublicKey(seat.Key)) }

// TakeOwn takes this seat's floors and revocations back from a peer.
func (b *Book) TakeOwn(set Set) { b.take(b.self, set, MaxRevocations) }

// TakeNote takes a few a second from each peer, since a liar's could keep the loop busy with signatures.
func (b *Book) TakeNote(from roster.Node, m *Note) {
	if b.checks.Take(from.Name, b.env.Elapsed()) {
		b.take(from, m.Mine, checkedPerNote)
		b.TakeOwn(m.Yours)
		b.heard[from.Index] = heardDigest{m.Digest, b.env.Elapsed() + agreementLasts}
	}
}

func (b *Book) take(seat roster.Node, set Set, most int) {
	for kind := range kinds {
		floor := set.Floors[kind]
		if floor.Serial > b.Of(seat).Floors[kind].Serial && proof.PublicKey(seat.Key).Verify(statement(b.env.Network.ID, kind, floor.Serial), floor.Signature) {
			b.put(seat, kind, floor)
		}
	}
	b.takeRevocations(seat, set.Revoked, most)
}

// takeRevocations keeps up to most new ones, and reports whether there was any. It stops at a forgery, which only a liar sends.
func (b *Book) takeRevocations(seat roster.Node, revoked Revocations, most int) bool {
	set, taken := b.Of(seat), 0
	for _, r := range revoked[:min(len(revoked), MaxRevocations)] {
		if !set.Revoked.lacks(r) {
			continue
		}
		if taken == most || !r.signedBy(b.env.Network.ID, proof.PublicKey(seat.Key)) {
			break
		}
		set.Revoked = set.Revoked.With(r)
		b.keep(seat, set)
		taken++
	}
	return taken > 0
}

// noteFor returns nil if neither seat has withdrawn anything.
func (b *Book) noteFor(peer roster.Node) *Note {
	note := &Note{Mine: b.Of(b.self), Yours: b.Of(peer)}
	bySeat := [2]Revocations{note.Mine.Revoked, note.Yours.Revoked}
	if len(bySeat[0])+len(bySeat[1]) == 0 {
		if note.Mine.Floors == [kinds]Floor{} && note.Yours.Floors == [kinds]Floor{} {
			return nil
		}
		return note
	}
	if peer.Index < b.self.Index {
		slices.Reverse(bySeat[:])
	}
	note.Digest = sha256.Sum256(wire.Pack(fileVersion, bySeat))
	if heard := b.heard[peer.Index]; heard.digest == note.Digest && b.env.Elapsed() < heard.until {
		note.Mine.Revoked, note.Yours.Revoked = nil, nil
	}
	return note
}

// Tick stores the floors, and keeps telling the peers, as one may have lost its disk. Call it many times a second.
func (b *Book) Tick() {
	if b.env.Elapsed() < b.nextTell {
		return
	}
	b.signOwn()
	b.nextTell = b.env.Elapsed() + tellEvery
	for _, peer := range roster.Except(b.env.Roster().Certifiers(), b.env.Name) {
		if note := b.noteFor(peer); note != nil {
			b.env.Send(peer.Name, note)
		}
	}
	if b.dirty && !b.storing {
		b.store()
	}
}

func (b *Book) store() {
	b.dirty, b.storing = false, true
	data := wire.Pack(fileVersion, b.all)
	var err error
	b.env.Go(func() { err = disk.WriteFile(b.env.FS, file, data) }, func() {
		b.storing, b.dirty = false, b.dirty || err != nil // the disk's trouble is reported with the votes
	})
}
