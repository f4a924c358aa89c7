package roster

// SameSite reports whether what one node sends another stays in its site. A network that names no sites is one site.
func (r *Roster) SameSite(from, to string) bool {
	a, _ := r.Node(from)
	b, _ := r.Node(to)
	return a.Site == b.Site
}
