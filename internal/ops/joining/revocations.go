package joining

import (
	"maps"
	"slices"

	"keelstone.example/keelstone/internal/gateway/access"
)

// Two copies of the operator's folder can each sign editions that the other has not seen, and a later edition cannot say whether it
// has a token because it never knew of the revocation. So each edition counts how often every grant has been revoked or restored,
// and the highest count that anyone has seen decides. Only a folder that knows of a revocation can count past it.

// Counts has that number for each grant. It is odd while the grant is revoked.
type Counts map[access.Grant]uint64

// Raise takes every count of another that is higher.
func (c Counts) Raise(other Counts) {
	for g, count := range other {
		c[g] = max(c[g], count)
	}
}

// RevokedSince lists the grants that are revoked, and of which another has a lower count.
func (c Counts) RevokedSince(other Counts) (grants []access.Grant) {
	for g, count := range c {
		if count%2 == 1 && count > other[g] {
			grants = append(grants, g)
		}
	}
	return grants
}

// UnknownTo lists the revoked grants that a folder's own edition, which may be nil, has not acted on. That
// includes a device whose maker its file lacks: the folder may add that maker again, and knows nothing of the device.
func (c Counts) UnknownTo(own *Edition) (grants []access.Grant) {
	for g, count := range c {
		if count%2 == 1 && (own == nil || count > own.Counts[g] || g.IsDevice() && !own.listed[g]) {
			grants = append(grants, g)
		}
	}
	return grants
}

// follow counts one more for each grant whose standing differs in a file that lists these. Only
// a folder whose own edition listed a device can restore it. The grants of the last edition are looked for too.
func (c Counts) follow(listed, own, last map[access.Grant]bool) {
	for _, g := range slices.Concat(slices.Collect(maps.Keys(c)), slices.Collect(maps.Keys(listed)), slices.Collect(maps.Keys(own)), slices.Collect(maps.Keys(last))) {
		unheardOf := g.IsDevice() && !listed[g] && !own[g]
		if revoked := listed[g] == g.IsDevice(); revoked != (c[g]%2 == 1) && !unheardOf {
			c[g]++
		}
	}
}

// History is what an edition says besides its file.
type History struct {
	// Counts, as it is signed, leaves out the devices that the file lists and that were revoked only once.
	Counts Counts `json:"counts,omitempty"`
	// Since is the serial of the first edition that the counts cover. They begin again if they outgrow a message.
	Since uint64 `json:"since,omitzero"`
	// Unheard names the machines that the operator's present key has yet to ask for the revocations of former keys.
	Unheard []string `json:"unheard,omitempty"`
}

// Equal reports whether two say the same.
func (h History) Equal(other History) bool {
	return maps.Equal(h.Counts, other.Counts) && h.Since == other.Since && slices.Equal(h.Unheard, other.Unheard)
}

// CountsFor returns the counts of an edition with a file, which follows its folder's own, the last of any folder, and every revocation that is known.
func CountsFor(file []byte, known Counts, own, last *Edition) (Counts, error) {
	listed, err := access.ListedGrants(file)
	if err != nil {
		return nil, err
	}
	counts := Counts{}
	counts.Raise(known)
	counts.follow(listed, own.grants(), last.grants())
	return counts, nil
}

// grants returns those that the edition's file lists. It is nil for nil.
func (e *Edition) grants() map[access.Grant]bool {
	if e == nil {
		return nil
	}
	return e.listed
}
