package config

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/floors"
	"keelstone.example/keelstone/proof"
)

// mergeCheckers adds to the list that a folder holds one that is offered to it, which any copy of the folder
// may have signed. It returns the revocations that the seat must now sign, and the checkers that those leave with no key.
//
// Where the lists give a checker two keys, the later approval replaces the one held. An earlier one
// is a dispute, and revokes both: it may be an old key, or one made beforehand to replace a robbed one.
// A withdrawal that is news revokes the key held, as only the clocks say that this was approved after it.
func mergeCheckers(held, offered floors.CheckerList) (merged floors.CheckerList, due []floors.Revocation, disputed []string) {
	merged = floors.CheckerList{Approved: maps.Clone(held.Approved), Revoked: held.Revoked.With(offered.Revoked...), Floor: max(held.Floor, offered.Floor)}
	for _, name := range slices.Sorted(maps.Keys(offered.Approved)) {
		theirs := offered.Approved[name]
		ours, listed := merged.Approved[name]
		rival := listed && ours.Key != theirs.Key && !merged.Revoked.Names(ours.Key)
		switch {
		case merged.Revoked.Names(theirs.Key):
		case rival && theirs.Serial <= ours.Serial:
			for _, key := range []proof.PublicKey{ours.Key, theirs.Key} {
				due = append(due, floors.Revocation{Checker: name, Key: key, Serial: ours.Serial + 1})
			}
			disputed = append(disputed, name)
			delete(merged.Approved, name)
		case theirs.Serial > max(ours.Serial, held.Floor): // of two lists of earlier releases with one serial, the first stands
			if rival {
				due = append(due, floors.Revocation{Checker: name, Key: ours.Key, Serial: theirs.Serial})
			}
			merged.Approved[name] = theirs
		}
	}
	for _, r := range offered.Revoked {
		ours, listed := merged.Approved[r.Checker]
		_, replaced := offered.Approved[r.Checker]
		if !listed || replaced || r.Key == (proof.PublicKey{}) || !isNews(r, held.Revoked) || merged.Revoked.Names(ours.Key) {
			continue
		}
		if ours.Serial >= r.Serial {
			disputed = append(disputed, r.Checker)
		}
		due = append(due, floors.Revocation{Checker: r.Checker, Key: ours.Key, Serial: max(r.Serial, ours.Serial+1)})
		delete(merged.Approved, r.Checker)
	}
	return withoutRevoked(merged), due, disputed
}

// isNews is true also beside a later revocation of the same key, which may only have replaced it.
func isNews(r floors.Revocation, held floors.Revocations) bool {
	dropped := len(held) == floors.MaxRevocations && r.Serial <= held[len(held)-1].Serial
	return !dropped && !slices.Contains(held, r)
}

// withoutRevoked drops the approvals that the list itself shows to have ended.
func withoutRevoked(list floors.CheckerList) floors.CheckerList {
	inForce := list.InForce(floors.Set{})
	maps.DeleteFunc(list.Approved, func(name string, a floors.CheckerApproval) bool { return inForce[name] != a.Key })
	return list
}

func (f *Folder) disputeError(names []string) error {
	if names == nil {
		return nil
	}
	return fmt.Errorf("%s is from an outdated copy of this folder, and withdraws or replaces the key of %s, so no key counts for it: approve a new one",
		f.Path(CheckersFile), strings.Join(names, ", "))
}
