package history

import (
	"encoding/binary"
	"slices"

	"keelstone.example/keelstone/proof"
)

// A whole cut takes 20 bytes a shard, and none can be dropped: the header hashes it as one, so
// nobody could verify the round without all of it. But shards move at much the same pace. So a
// record has only the differences from the cut of an earlier round, its base, in about five bits a shard.
//
// A round's base is the last multiple of 16. That one's is the last multiple of 256, and that one's
// the last multiple of 4,096, whose cut is whole. A cut thus takes at most four reads.
//
// So that damage to a base does not spread, its code is repeated in the first round of each level
// that is based on it: 1, 16 and 256 rounds later.

// CutRadix is the 16 above. It is part of the format, and only tests change it.
var CutRadix uint64 = 16

// wholeEvery is the distance between the rounds that have no base.
func wholeEvery() uint64 { return CutRadix * CutRadix * CutRadix }

// baseOf returns a round's base, or zero for none, and whether the round repeats its code.
func baseOf(round uint64) (base uint64, repeats bool) {
	for step := uint64(1); step < wholeEvery(); step *= CutRadix {
		if past := round % (step * CutRadix); past > 0 {
			return round - past, past == step && past < round
		}
	}
	return 0, false
}

// cutCode is a cut as it is stored. It is either proof.Cut's binary form, or else the number of
// shards with differencesBit set (2 bytes), a column for the terms, and a column for the indexes.
type cutCode []byte

const differencesBit = 1 << 15

func (c cutCode) shards() int { return int(binary.BigEndian.Uint16(c) &^ differencesBit) }

// encodeCut gives a whole cut if a shard has split since the base, or there is none.
func encodeCut(cut, base proof.Cut) cutCode {
	sameSpan := func(a, b proof.ShardCut) bool { return a.Shard == b.Shard && a.First == b.First && a.Last == b.Last }
	if !slices.EqualFunc(cut, base, sameSpan) {
		return cut.Append(nil)
	}
	var terms, indexes [proof.Subtrees]uint64
	for i := range cut {
		terms[i], indexes[i] = cut[i].Term-base[i].Term, cut[i].Index-base[i].Index
	}
	code := binary.BigEndian.AppendUint16(make([]byte, 0, 16+len(cut)), differencesBit|uint16(len(cut)))
	return appendColumn(appendColumn(code, terms[:len(cut)]), indexes[:len(cut)])
}

func (c cutCode) decode(base proof.Cut) (proof.Cut, error) {
	if len(c) < 2 || binary.BigEndian.Uint16(c)&differencesBit == 0 {
		cut, err := proof.ParseCut(c)
		if err != nil {
			return nil, errLayout
		}
		return cut, nil
	}
	var terms, indexes [proof.Subtrees]uint64
	rest, termsOK := readColumn(c[2:], terms[:len(base)])
	rest, indexesOK := readColumn(rest, indexes[:len(base)])
	if c.shards() != len(base) || len(base) == 0 || !termsOK || !indexesOK || len(rest) > 0 {
		return nil, errLayout
	}
	cut := slices.Clone(base)
	for i := range cut {
		cut[i].Term += terms[i]
		cut[i].Index += indexes[i]
	}
	return cut, nil
}

// knownCut is a round's cut, and those of its bases in turn. It is immutable.
type knownCut struct {
	round uint64
	cut   proof.Cut
	code  cutCode
	base  *knownCut
}

// noBase stands in for the base of a round that has none.
var noBase = new(knownCut)

// find returns a round's cut if it is k or one of its bases, or else nil. k may be nil.
func (k *knownCut) find(round uint64) *knownCut {
	if round == 0 {
		return noBase
	}
	for k != nil && k.round != round {
		k = k.base
	}
	return k
}

// packCut encodes the record's cut. A round's base is always its parent, or one of its parent's bases.
func (rec *record) packCut(parent *knownCut) {
	number, repeats := baseOf(rec.Header.Round)
	if rec.version != recordVersion {
		number, repeats = 0, false
	}
	base := parent.find(number)
	rec.code = encodeCut(rec.Cut, base.cut)
	rec.known = &knownCut{rec.Header.Round, rec.Cut, rec.code, base}
	if repeats {
		rec.baseCode = base.code
	}
}

// unpackCut gives a parsed record its cut. codeOf is asked for the bases that known, which may be nil, lacks.
func (rec *record) unpackCut(known *knownCut, codeOf func(base uint64) (cutCode, error)) error {
	if rec.Cut != nil {
		return nil
	}
	unpacked, err := known.unpack(rec.Header.Round, rec.code, codeOf)
	if err == nil {
		rec.Cut, rec.known = unpacked.cut, unpacked
	}
	return err
}

func (k *knownCut) unpack(round uint64, code cutCode, codeOf func(base uint64) (cutCode, error)) (*knownCut, error) {
	number, _ := baseOf(round)
	base := k.find(number)
	if base == nil {
		baseCode, err := codeOf(number)
		if err == nil {
			base, err = k.unpack(number, baseCode, codeOf)
		}
		if err != nil {
			return nil, err
		}
	}
	cut, err := code.decode(base.cut)
	return &knownCut{round, cut, code, base}, err
}

// withCut is readStored for a caller that needs the round's cut.
func (s *Store) withCut(v *view, round uint64) (record, error) {
	rec, err := s.readStored(v, round)
	if err == nil {
		err = s.unpackCut(v, &rec)
	}
	return rec, err
}

func (s *Store) unpackCut(v *view, rec *record) error {
	err := rec.unpackCut(s.lastCut.Load(), func(base uint64) (cutCode, error) { return s.codeOf(v, base) })
	s.lastCut.Store(rec.known)
	return err
}

// codeOf returns a base's code, from its own record or one that repeats it.
func (s *Store) codeOf(v *view, base uint64) (cutCode, error) {
	rec, err := s.readRecord(v, base)
	if !isDamage(err) {
		return rec.code, err
	}
	s.noteDamage(v, base)
	for step := uint64(1); base+step <= v.count(); step *= CutRadix {
		if its, _ := baseOf(base + step); its != base {
			break
		}
		if rec, err := s.readRecord(v, base+step); !isDamage(err) {
			return rec.baseCode, err
		}
	}
	return nil, &DamageError{base, err}
}
