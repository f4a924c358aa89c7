package setup

import (
	"path/filepath"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
)

// approveCheckers does what each seat's operator would, for seats whose keys were
// made here. Whoever holds a seat's key has nothing more to gain from its checkers'.
func (b *builder) approveCheckers() error {
	if b.Checkers == 0 || !b.madeSeats() {
		return nil
	}
	r := b.provisioner.Operator.Roster
	load := func(n roster.Node) (*config.Folder, error) {
		return config.Load(filepath.Join(b.scratch, b.provisioner.Path(n)))
	}
	for seat, certifier := range r.Certifiers() {
		keys := config.CheckerKeys{}
		for _, n := range r.Checkers(seat) {
			checker, err := load(n)
			if err != nil {
				return err
			}
			keys[n.Name], err = checker.NewAttestKey()
			if err != nil {
				return err
			}
		}
		folder, err := load(certifier)
		if err != nil {
			return err
		}
		if err := folder.ApproveCheckers(keys); err != nil {
			return err
		}
	}
	return nil
}
