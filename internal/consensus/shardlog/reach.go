package shardlog

import "keelstone.example/keelstone/proof"

// Reaches reports whether the log ends at a position or after it.
func (l *Log) Reaches(p proof.Position) bool { return l.wal.Last().Compare(p) >= 0 }
