package cli

import (
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/node"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/pidfile"
)

// approveMove has each folder approve that a seat has moved to an address. It signs in none unless it can in all.
// onlyInstance is the moved certifier's own operator's word in place of five approvals.
func approveMove(cmd *cobra.Command, seat int, address string, onlyInstance bool, dirs []string) error {
	folders, err := loadFolders(dirs, roster.Certifier)
	if err != nil {
		return err
	}
	name := roster.CertifierName(seat)
	for _, f := range folders {
		if onlyInstance && f.Name != name {
			return usagef("--only-instance is for the new folder of %s, and %s is that of %s", name, f.Dir, f.Name)
		}
		awaitProposal(f, seat, address)
		if err := checkMove(f, seat, address); err != nil {
			return err
		}
	}
	approved := map[string]roster.Move{}
	var text strings.Builder
	for _, f := range folders {
		move := askedOf(f, seat, address).Move()
		switch {
		case onlyInstance:
			err = node.AdmitAlone(f)
			fmt.Fprintf(&text, "%s is taken to be its seat's only instance: restart it\n", f.Name)
		case f.Name == name:
			fmt.Fprintf(&text, "%s has no say in its own move\n", f.Name)
			continue
		default:
			err = f.ApproveMove(move)
			fmt.Fprintf(&text, "%s approves that seat %d, with the key %s, is now at %s\n", f.Name, seat, move.Key, address)
		}
		if err != nil {
			return err
		}
		approved[f.Name] = move
	}
	fingerprint := folders[0].Fingerprint()
	fmt.Fprintf(&text, "network fingerprint %s", fingerprint)
	return emit(cmd, map[string]any{"approved": approved, "fingerprint": fingerprint}, text.String())
}

// askedOf returns the certifier that the operator has proposed for a seat at an address, or else the one in the folder's roster.
func askedOf(f *config.Folder, seat int, address string) roster.Node {
	if n := f.Self(); n.Index == seat && f.Instance > n.Instance && setup.PortOf(address) == setup.PortOf(f.Listen) {
		n.Instance, n.Address = f.Instance, address // its own new folder, whose old data has the roster from before
		return n
	}
	if proposed := f.Proposed(); proposed != nil && strings.EqualFold(proposed.Certifiers()[seat].Address, address) {
		return proposed.Certifiers()[seat]
	}
	return f.Roster.Certifiers()[seat]
}

// awaitProposal gives a running certifier a moment to store a proposal that it has only just been sent.
func awaitProposal(f *config.Folder, seat int, address string) {
	const patience = 2 * time.Second
	for began := time.Now(); time.Since(began) < patience && pidfile.Held(f.Path(config.PIDFile)); time.Sleep(50 * time.Millisecond) {
		if strings.EqualFold(askedOf(f, seat, address).Address, address) {
			return
		}
	}
}

func checkMove(f *config.Folder, seat int, address string) error {
	switch n := askedOf(f, seat, address); {
	case !strings.EqualFold(n.Address, address):
		return fmt.Errorf("the roster of %s has %s at %s, and not at %q: check the address, and that `keelstone replace` has run and %s is up", f.Name, n.Name, n.Address, address, f.Name)
	case n.Instance == 0:
		return fmt.Errorf("%s has not moved, so there is nothing to approve", n.Name)
	case n.Name == f.Name:
		return nil
	}
	if _, err := f.ApprovedMoves(); err != nil {
		return err
	}
	_, err := f.Signer()
	return err
}
