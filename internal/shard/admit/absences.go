package admit

import (
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/tree"
)

// If the shard dies, nobody else can prove a state unspent. So a spend's gateway gets that proof
// before the acceptance, and at the deadline has the seats carry it forward (package carry).

// noteUnspent records that a view lacks the spend's state.
func (s *spend) noteUnspent(v ledger.View, batch *tree.Batch) {
	if s.carried && s.unspent != v.Snapshot {
		if absence, _, _, err := v.Snapshot.Prove(nil, s.id, batch); err == nil {
			s.absence = absence
		}
	}
	s.unspent = v.Snapshot
}

// absences is the data of a wire.Absences for each gateway.
type absences [][]byte

func (as *absences) add(s *spend) {
	if s.absence == nil {
		return
	}
	for int(s.Gateway) >= len(*as) {
		*as = append(*as, nil)
	}
	(*as)[s.Gateway] = wire.AppendStateProof((*as)[s.Gateway], s.id, s.absence)
}

func (a *Admitter) sendAbsences(as absences) {
	for gateway, data := range as {
		if data != nil {
			a.cfg.Outlet.SendAbsences(gateway, data)
		}
	}
}
