package fence

import "keelstone.example/keelstone/proof"

// sendGrant signs a grant whose claim is synced. With a key in an agent that takes a while, in which the seat may change.
func (r *Registry) sendGrant(to string, m *Granted) {
	r.env.Sign(to, func(signatures []proof.Signature) {
		if signatures != nil && r.state == active && r.maySign() && r.env.Entry().Generation() == m.Generation {
			m.Grant.Signature = Signature(signatures[0])
			r.env.Send(to, m)
		}
	}, m.Grant.message(r.env.Network.ID, m.Claim, m.Generation))
}
