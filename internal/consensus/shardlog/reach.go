package shardlog

import "keelstone.example/keelstone/proof"

// Reaches reports whether the log ends at a position or after it.
func (l *Log) Reaches(p proof.Position) bool { return l.wal.Last().Compare(p) >= 0 }

// Seek has a log with no leader ask its peers for a certified cut that it falls short of. Such a
// log makes no claim, so it would not otherwise find out that every copy is lost.
func (l *Log) Seek(cut proof.Position) {
	if l.leader == nobody && !l.Reaches(cut) && l.Reaches(l.repair.short) {
		l.fellShort(cut)
	}
}
