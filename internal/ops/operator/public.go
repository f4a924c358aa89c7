package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/proof"
)

// There are two kinds of network file. The operator's own copy has a URL for each gateway
// number that was ever given out. The others are for clients, and people edit
// them, so a command changes only the URLs that it is about.

// PublicPath is where the public network file is.
func (h *Home) PublicPath() string { return filepath.Join(h.Root, config.NetworkFile) }

// LoadPublic reads the public network file. A missing one is made anew.
func (h *Home) LoadPublic() (*proof.Network, error) {
	public, err := config.LoadNetwork(h.PublicPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return setup.NewProvisioner(h.Folder).Public(), nil
	case err != nil:
		return nil, fmt.Errorf("%w\nMend that file, or delete it to have a new one written", err)
	case public.ID != h.Network.ID:
		return nil, fmt.Errorf("%s is another network's file: move it away", h.PublicPath())
	}
	return public, nil
}

// publishNetwork makes own the operator's copy, and carries into every other copy
// what that and the next roster change about the gateways. It can be repeated.
func (h *Home) publishNetwork(own *proof.Network, next *roster.Roster) error {
	before, after := setup.URLsInUse(h.Network, h.Roster), setup.URLsInUse(own, next)
	err := h.EditCopies(func(n *proof.Network) {
		n.Gateways = relist(n.Gateways, without(before, after), without(after, before))
		if len(n.Gateways) == 0 {
			n.Gateways = after
		}
	})
	if err != nil {
		return err
	}
	return h.keepNetwork(own)
}

// listGateways brings the network files into line with next.
func (h *Home) listGateways(planned []string, next *roster.Roster) error {
	if reflect.DeepEqual(next.ServingGateways(), h.Roster.ServingGateways()) {
		return nil
	}
	return h.publishNetwork(h.withNewGateways(planned, next), next)
}

// withNewGateways returns the operator's network file with the planned URLs of the gateways
// that are new in next. The others keep theirs, as `gateway url` may have changed them since.
func (h *Home) withNewGateways(planned []string, next *roster.Roster) *proof.Network {
	own := *h.Network
	own.Gateways = append(slices.Clone(own.Gateways), planned[min(len(own.Gateways), len(planned)):]...)
	for _, n := range next.ServingGateways() {
		if !h.Roster.Lists(n.Name, n.Key) && n.Index < len(planned) {
			own.Gateways[n.Index] = planned[n.Index]
		}
	}
	return &own
}

func (h *Home) keepNetwork(own *proof.Network) error {
	if err := config.WriteFile(h.Path(config.NetworkFile), own.Encode(), 0o644); err != nil {
		return err
	}
	h.Network = own
	return nil
}

// listHandovers adds the known handovers to the public network file and the operator's,
// so that a client which starts from one trusts no retired key. Every command does
// this, because a seat may pass after the command that offered it has ended.
func (h *Home) listHandovers(handovers []proof.Handover) error {
	for _, path := range []string{h.PublicPath(), h.Path(config.NetworkFile)} {
		network, err := config.LoadNetwork(path)
		if err != nil || network.ID != h.Network.ID || len(network.Handovers) >= len(handovers) {
			continue // LoadPublic replaces a missing file, and reports a damaged one
		}
		network.Handovers = handovers
		if err := config.WriteFile(path, network.Encode(), 0o644); err != nil {
			return err
		}
	}
	return nil
}

// EditCopies edits the public network file, and the copies in the machines' and the nodes' folders.
func (h *Home) EditCopies(edit func(*proof.Network)) error {
	public, err := h.LoadPublic()
	if err != nil {
		return err
	}
	edit(public)
	if err := config.WriteFile(h.PublicPath(), public.Encode(), 0o644); err != nil {
		return err
	}
	for _, dir := range slices.Concat(machineFolders(h.Root), nodeFolders(h.Root)) {
		path := filepath.Join(dir, config.NetworkFile)
		network, err := config.LoadNetwork(path)
		if err != nil || network.ID != h.Network.ID {
			continue // not one of the copies, or damaged, which its node reports
		}
		before := network.Encode()
		edit(network)
		if bytes.Equal(before, network.Encode()) {
			continue
		}
		// A read-only folder, as a container's may be, keeps its copy like one on another machine.
		err = config.WriteFile(path, network.Encode(), 0o644)
		if err != nil && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	return nil
}

// machineFolders lists the folders under root that hold nodes' folders.
func machineFolders(root string) []string {
	entries, _ := os.ReadDir(root) // what cannot be listed holds none
	var machines []string
	for _, e := range entries {
		dir := filepath.Join(root, e.Name())
		nodes, _ := config.NodeDirs(dir)
		if len(nodes) > 0 && e.Name() != setup.RetiredDir {
			machines = append(machines, dir)
		}
	}
	return machines
}

// nodeFolders lists the nodes' folders that lie in root, or in a machine's folder there.
func nodeFolders(root string) []string {
	var all []string
	for _, dir := range append(machineFolders(root), root) {
		nodes, _ := config.NodeDirs(dir) // what cannot be listed holds none
		all = append(all, nodes...)
	}
	return all
}

// ListAllGateways gives a URL to the gateways that another copy of this folder added.
func (h *Home) ListAllGateways(r *roster.Roster) error {
	own := *h.Network
	own.Gateways = slices.Clone(own.Gateways)
	for _, n := range r.Gateways() {
		for len(own.Gateways) <= n.Index { // a number that r lacks gets no URL
			own.Gateways = append(own.Gateways, "")
		}
		if own.Gateways[n.Index] == "" {
			own.Gateways[n.Index] = setup.NewProvisioner(h.Folder).UsualURL(n)
		}
	}
	if slices.Equal(own.Gateways, h.Network.Gateways) {
		return nil
	}
	return h.keepNetwork(&own)
}

// relist takes dropped out of listed, and puts added in their place or at the end.
func relist(listed, dropped, added []string) []string {
	kept := without(listed, dropped)
	place := slices.IndexFunc(listed, func(url string) bool { return slices.Contains(dropped, url) })
	if place < 0 {
		place = len(kept)
	}
	return slices.Insert(kept, place, without(added, kept)...)
}

func without(urls, unwanted []string) []string {
	return slices.DeleteFunc(slices.Clone(urls), func(url string) bool { return slices.Contains(unwanted, url) })
}

// ListOwnGateways leaves out of the network files the gateways that are not in own.
func (h *Home) ListOwnGateways(own *roster.Roster) error {
	if err := h.ListAllGateways(own); err != nil {
		return err
	}
	ours := setup.URLsInUse(h.Network, own)
	return h.EditCopies(func(n *proof.Network) {
		n.Gateways = without(n.Gateways, without(h.Network.Gateways, ours))
		if len(n.Gateways) == 0 {
			n.Gateways = ours
		}
	})
}
