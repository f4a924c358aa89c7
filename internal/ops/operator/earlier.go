package operator

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// Up to the seventh release, a command kept its change in earlierDir, and made its roster the folder's before any
// node had taken it. This file turns such a change into a receipt, and takes it back if the network never had it.

const (
	earlierDir = "pending"
	// earlierSplitsFile had the receipts of splits, before other changes had any.
	earlierSplitsFile = "unreported-splits.json"
)

func (h *Home) earlierPath(name string) string { return h.Path(filepath.Join(earlierDir, name)) }

// importEarlier can be repeated. It leaves earlierDir, which undoEarlier may need until the folder has an entry.
func (h *Home) importEarlier() error {
	if err := h.importEarlierSplits(); err != nil {
		return err
	}
	var r receipt
	if err := config.ReadJSON(h.earlierPath("change.json"), &r.Change); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	signed, err := sudo.ReadFile(h.earlierPath(config.RosterFile))
	if err != nil {
		return err
	}
	next, _, err := h.OpenAnyRoster(signed)
	if err != nil {
		return err
	}
	planned, err := config.LoadNetwork(h.earlierPath(config.NetworkFile))
	if err != nil {
		return err
	}
	r.RosterVersion, r.Asked = next.Version, &asked{next, roster.HashOf(signed), planned.Gateways}
	others := h.receipts.such(func(other receipt) bool { return other.Request != r.Request })
	if err := h.receipts.store(append(others, r)); err != nil {
		return err
	}
	if err := h.moveToStage(h.earlierPath("folders"), setup.NewProvisioner(h.Folder).Path, r.Joining); err != nil {
		return err
	}
	return sudo.Remove(h.earlierPath("change.json"))
}

func (h *Home) importEarlierSplits() error {
	var file struct {
		Version int               `json:"version"`
		Shards  map[string]uint16 `json:"shards"` // by request
	}
	if err := config.ReadJSON(h.Path(earlierSplitsFile), &file); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	list := slices.Clone(h.receipts.list)
	for request, shard := range file.Shards {
		if replicas := h.Roster.Replicas(shard); len(replicas) > 0 && h.receipts.last(request) == nil {
			list = append(list, receipt{Change: Change{Version: config.Version, Request: request, Joining: replicas}, RosterVersion: h.Roster.Version})
		}
	}
	if err := h.receipts.store(list); err != nil {
		return err
	}
	return sudo.Remove(h.Path(earlierSplitsFile))
}

// settleEarlier waits for the first entry, unless five seats have the folder's roster. No older one can
// then begin the chain, and the seats may be waiting for its nodes to start.
func (o *Operator) settleEarlier(ctx context.Context, s *Survey) (*Survey, error) {
	if !config.Exists(o.Path(earlierDir)) || countIn(s.Current, o.Roster.Certifiers(), "") >= proof.Quorum {
		return s, nil
	}
	if err := o.Petition(ctx, roster.Request{}, func(e *roster.Entry) bool { return e.Height > 0 }); err != nil {
		return nil, err
	}
	return o.Survey(ctx)
}

// undoEarlier goes back to the roster that the network has, by what the change kept of what it overwrote.
func (h *Home) undoEarlier(taken *roster.Roster) error {
	var before struct {
		Version      int             `json:"version"`
		CaughtUp     map[string]bool `json:"caught_up"`
		SignedRoster []byte          `json:"signed_roster"`
		Gateways     []string        `json:"gateways"`
		Own          *roster.Roster  `json:"own"`
	}
	if err := config.ReadJSON(h.earlierPath("grounds.json"), &before); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := h.listGateways(before.Gateways, taken); err != nil {
		return err
	}
	network := *h.Network // the change may have added a gateway
	network.Gateways = network.Gateways[:min(len(network.Gateways), len(taken.Gateways()))]
	if err := h.keepNetwork(&network); err != nil || before.Own == nil || !config.Exists(h.Path(setup.OwnFile)) {
		return err
	}
	return h.KeepOwn(before.Own)
}
