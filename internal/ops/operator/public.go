package operator

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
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
func (o *Operator) PublicPath() string { return filepath.Join(o.Root, config.NetworkFile) }

// LoadPublic reads the public network file. A missing one is made anew.
func (o *Operator) LoadPublic() (*proof.Network, error) {
	public, err := config.LoadNetwork(o.PublicPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return setup.NewProvisioner(o.Folder).Public(), nil
	case err != nil:
		return nil, fmt.Errorf("%w\nMend that file, or delete it to have a new one written", err)
	case public.ID != o.Network.ID:
		return nil, fmt.Errorf("%s is another network's file: move it away", o.PublicPath())
	}
	return public, nil
}

// publishNetwork makes own the operator's copy, and carries into every other copy
// what that and the next roster change about the gateways. It can be repeated.
func (o *Operator) publishNetwork(own *proof.Network, next *roster.Roster) error {
	before, after := setup.URLsInUse(o.Network, o.Roster), setup.URLsInUse(own, next)
	err := o.EditCopies(func(n *proof.Network) {
		n.Gateways = relist(n.Gateways, without(before, after), without(after, before))
		if len(n.Gateways) == 0 {
			n.Gateways = after
		}
	})
	if err != nil {
		return err
	}
	return o.keepNetwork(own)
}

// withNewGateways returns the operator's network file with the planned URLs of the gateways
// that are new in next. The others keep theirs, as `gateway url` may have changed them since.
func (o *Operator) withNewGateways(planned *proof.Network, next *roster.Roster) *proof.Network {
	own := *o.Network
	own.Gateways = append(slices.Clone(own.Gateways), planned.Gateways[min(len(own.Gateways), len(planned.Gateways)):]...)
	for _, n := range next.ServingGateways() {
		if !o.Roster.Lists(n.Name, n.Key) && n.Index < len(planned.Gateways) {
			own.Gateways[n.Index] = planned.Gateways[n.Index]
		}
	}
	return &own
}

func (o *Operator) keepNetwork(own *proof.Network) error {
	if err := config.WriteFile(o.Path(config.NetworkFile), own.Encode(), 0o644); err != nil {
		return err
	}
	o.Network = own
	return nil
}

// listHandovers adds the known handovers to the public network file and the operator's,
// so that a client which starts from one trusts no retired key. Every command does
// this, because a seat may pass after the command that offered it has ended.
func (o *Operator) listHandovers() error {
	handovers := o.Verifier.Handovers()
	for _, path := range []string{o.PublicPath(), o.Path(config.NetworkFile)} {
		network, err := config.LoadNetwork(path)
		if err != nil || network.ID != o.Network.ID || len(network.Handovers) >= len(handovers) {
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
func (o *Operator) EditCopies(edit func(*proof.Network)) error {
	public, err := o.LoadPublic()
	if err != nil {
		return err
	}
	edit(public)
	if err := config.WriteFile(o.PublicPath(), public.Encode(), 0o644); err != nil {
		return err
	}
	for _, dir := range slices.Concat(machineFolders(o.Root), nodeFolders(o.Root)) {
		path := filepath.Join(dir, config.NetworkFile)
		network, err := config.LoadNetwork(path)
		if err != nil || network.ID != o.Network.ID {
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
func (o *Operator) ListAllGateways(r *roster.Roster) error {
	own := *o.Network
	own.Gateways = slices.Clone(own.Gateways)
	for _, n := range r.Gateways() {
		for len(own.Gateways) <= n.Index { // a number that r lacks gets no URL
			own.Gateways = append(own.Gateways, "")
		}
		if own.Gateways[n.Index] == "" {
			own.Gateways[n.Index] = setup.NewProvisioner(o.Folder).UsualURL(n)
		}
	}
	if slices.Equal(own.Gateways, o.Network.Gateways) {
		return nil
	}
	return o.keepNetwork(&own)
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
func (o *Operator) ListOwnGateways(own *roster.Roster) error {
	if err := o.ListAllGateways(own); err != nil {
		return err
	}
	ours := setup.URLsInUse(o.Network, own)
	return o.EditCopies(func(n *proof.Network) {
		n.Gateways = without(n.Gateways, without(o.Network.Gateways, ours))
		if len(n.Gateways) == 0 {
			n.Gateways = ours
		}
	})
}
