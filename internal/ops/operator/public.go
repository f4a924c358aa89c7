package operator

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/proof"
)

// There are two network files. The operator's own copy has a URL for each gateway
// number that was ever given out. The public one is for clients, and people edit
// it, so a command changes only the URLs that it is about.

func (o *Operator) publicPath() string { return filepath.Join(o.root, config.NetworkFile) }

// loadPublic reads the public network file. A missing one is made anew.
func (o *Operator) loadPublic() (*proof.Network, error) {
	public, err := proof.LoadNetwork(o.publicPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		fresh := *o.Network
		fresh.Gateways = urlsInUse(o.Network, o.Roster)
		return &fresh, nil
	case err != nil:
		return nil, fmt.Errorf("%w\nMend that file, or delete it to have a new one written", err)
	case public.ID != o.Network.ID:
		return nil, fmt.Errorf("%s is another network's file: move it away", o.publicPath())
	}
	return public, nil
}

// urlsInUse returns the URLs that the operator's copy has for a roster's gateways.
func urlsInUse(own *proof.Network, r *roster.Roster) []string {
	var urls []string
	for _, n := range r.ServingGateways() {
		if n.Index < len(own.Gateways) {
			urls = append(urls, own.Gateways[n.Index])
		}
	}
	return urls
}

// publishNetwork makes own the operator's copy, and carries into the public file
// what that and the next roster change about the gateways. It can be repeated.
func (o *Operator) publishNetwork(own *proof.Network, next *roster.Roster) error {
	public, err := o.loadPublic()
	if err != nil {
		return err
	}
	before, after := urlsInUse(o.Network, o.Roster), urlsInUse(own, next)
	public.Gateways = relist(public.Gateways, without(before, after), without(after, before))
	if len(public.Gateways) == 0 {
		public.Gateways = after
	}
	if err := config.WriteFile(o.publicPath(), public.Encode(), 0o644); err != nil {
		return err
	}
	if err := config.WriteFile(o.Path(config.NetworkFile), own.Encode(), 0o644); err != nil {
		return err
	}
	o.Network = own
	return nil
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
