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

// follow counts one more for each grant whose standing differs in a file that lists these. Those of earlier are looked for too.
func (c Counts) follow(listed, earlier map[access.Grant]bool) {
	for _, g := range slices.Concat(slices.Collect(maps.Keys(c)), slices.Collect(maps.Keys(listed)), slices.Collect(maps.Keys(earlier))) {
		if revoked := listed[g] == g.IsDevice(); revoked != (c[g]%2 == 1) {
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

// CountsFor returns the counts of an edition with a file, which follows some editions and every revocation that is known.
func CountsFor(file []byte, known Counts, follows ...*Edition) (Counts, error) {
	listed, err := access.ListedGrants(file)
	if err != nil {
		return nil, err
	}
	counts, earlier := Counts{}, map[access.Grant]bool{}
	counts.Raise(known)
	for _, e := range follows {
		if e != nil {
			maps.Copy(earlier, e.listed)
		}
	}
	counts.follow(listed, earlier)
	return counts, nil
}
