package config

import "keelstone.example/keelstone/internal/cluster/roster"

// NameIn returns the name under which the folder runs with a roster. That is its own, unless it is a learner's that has been promoted.
func (f *Folder) NameIn(r *roster.Roster) string {
	self, _ := roster.ParseName(f.Name)
	if place, _ := r.Node(self.Place()); self.Role == roster.Learner && place.Had(f.PublicKey[:]) {
		return place.Name
	}
	return f.Name
}
