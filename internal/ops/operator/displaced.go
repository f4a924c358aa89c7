package operator

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
)

// displaced lists the certifiers that this folder has shut out.
func (h *Home) displaced() ([]roster.Node, error) {
	var file setup.Displaced
	err := config.ReadJSON(h.Path(setup.DisplacedFile), &file)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return file.Nodes, err
}

// mayReturn lists the nodes that a later roster may give their old addresses: displaced
// certifiers, and those that a thief has shut out. A record that cannot be read brings none back.
func (h *Home) mayReturn() []roster.Node {
	nodes, _ := h.displaced()
	if own, err := h.Own(); err == nil {
		nodes = append(nodes, own.Nodes...)
	}
	return nodes
}

// noteDisplaced keeps the entry of a certifier that is about to lose its name. The roster keeps only its key.
func (h *Home) noteDisplaced(leaving *roster.Node) error {
	if leaving == nil || leaving.Role != roster.Certifier {
		return nil
	}
	nodes, err := h.displaced()
	if err != nil {
		return err
	}
	nodes = slices.DeleteFunc(nodes, func(n roster.Node) bool { return n.Key.Equal(leaving.Key) })
	return config.WriteJSON(h.Path(setup.DisplacedFile), setup.Displaced{Version: config.Version, Nodes: append(nodes, *leaving)})
}

// PlanReturn gives a certifier's name back to a key that had it, at the address that it had.
func (h *Home) PlanReturn(d *Draft, name string, key ed25519.PublicKey) error {
	nodes, err := h.displaced()
	if err != nil {
		return err
	}
	i := slices.IndexFunc(nodes, func(n roster.Node) bool { return n.Name == name && n.Key.Equal(key) })
	if i < 0 {
		return fmt.Errorf("%s did not shut out the key %x of %s, and so lacks its address: use the copy that did", h.Dir, []byte(key), name)
	}
	holder, _ := d.Roster.Node(name)
	d.Roster.Reinstate(nodes[i])
	d.Returning, d.Leaving = &nodes[i], &holder
	return nil
}
