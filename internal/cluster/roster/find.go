package roster

// Except returns nodes without the one of this name.
func Except(nodes []Node, name string) []Node {
	var rest []Node
	for _, n := range nodes {
		if n.Name != name {
			rest = append(rest, n)
		}
	}
	return rest
}

// Origin returns the split that made a shard, if one did.
func (r *Roster) Origin(shard uint16) (Split, bool) {
	for _, split := range r.Splits {
		if split.Shard == shard {
			return split, true
		}
	}
	return Split{}, false
}
