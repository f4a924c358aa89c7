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
	return withoutRevoked(merged), due, disputed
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
	return fmt.Errorf("%s is from an outdated copy of this folder, and gives another key to %s, so both keys are revoked: approve a new one",
		f.Path(CheckersFile), strings.Join(names, ", "))
}
