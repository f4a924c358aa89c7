package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"path"
	"path/filepath"
	"slices"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/consensus/rounds"
	"keelstone.example/keelstone/internal/ops/inspect"
	"keelstone.example/keelstone/internal/ops/rollback"
	"keelstone.example/keelstone/internal/shard/ledger"
	"keelstone.example/keelstone/internal/store/history"
	"keelstone.example/keelstone/internal/store/leafstore"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// stage unpacks a backup as a node's folder, and checks that as it would any other.
// The Damage that it returns is in files that people edit, which an earlier release may have read less strictly.
func stage(ctx context.Context, r *reader, dir string, progress inspect.Progress) (*config.Folder, *inspect.Result, error) {
	if err := unpack(ctx, r, disk.OS(dir)); err != nil {
		return nil, nil, err
	}
	unparsed := config.ReadJSON(filepath.Join(dir, config.ConfigFile), new(config.Config))
	load := config.Load
	if unparsed != nil {
		load = loadWithoutSettings
	}
	f, err := load(dir)
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if f.Name != r.Node || f.Network.ID != r.Network || f.PublicKey != r.PublicKey {
		return nil, nil, fmt.Errorf("%w: its manifest and its files are of different nodes", ErrDamaged)
	}
	found, err := inspect.Restored(ctx, f, progress)
	if err != nil {
		return nil, nil, err
	}
	if slices.ContainsFunc(found.Damage, func(d inspect.Damage) bool { return d.File != config.TokensFile && d.File != config.UpFile }) {
		return nil, nil, fmt.Errorf("%w:\n%w", ErrDamaged, found.Err())
	}
	if unparsed != nil {
		found.Damage = append(found.Damage, inspect.Damage{File: config.ConfigFile, Problem: unparsed.Error()})
	}
	role := f.Self().Role
	if role == roster.Aggregator || role == roster.Certifier {
		// The mark moves into place with the data, so no crash leaves one without the other.
		err = rollback.MarkRestored(disk.OS(f.Path(config.DataDir)))
	}
	if err == nil && role == roster.Aggregator {
		err = indexHistory(f)
	}
	return f, found, err
}

// loadWithoutSettings loads a staged folder by the members of its config.json that say which node it is.
func loadWithoutSettings(dir string) (*config.Folder, error) {
	name := filepath.Join(dir, config.ConfigFile)
	text, err := config.ReadText(name)
	if err != nil {
		return nil, err
	}
	var node struct {
		Version     int             `json:"version"`
		Name        string          `json:"name"`
		PublicKey   proof.PublicKey `json:"public_key"`
		OperatorKey proof.PublicKey `json:"operator_key"`
	}
	if err := json.Unmarshal(text, &node); err != nil {
		return nil, fmt.Errorf("%s: %w", config.ConfigFile, err)
	}
	if err := sudo.Rename(name, name+disk.TempSuffix); err != nil {
		return nil, err
	}
	if err := CreateFile(name, func(out io.Writer) error { return json.NewEncoder(out).Encode(node) }); err != nil {
		return nil, err
	}
	f, err := config.Load(dir)
	return f, errors.Join(err, config.Rename(name+disk.TempSuffix, name))
}

// indexHistory spares the node a pass over all its rounds when it starts.
func indexHistory(f *config.Folder) error {
	files, err := disk.Sub(disk.OS(f.Path(config.DataDir)), rounds.Dir)
	if err != nil {
		return err
	}
	rounds, err := history.Open(files, f.Genesis)
	if err != nil {
		return err
	}
	return rounds.Close()
}

// unpack durably writes all that follows the manifest.
func unpack(ctx context.Context, r *reader, files disk.FS) (err error) {
	err = files.MkdirAll(config.DataDir)
	for r.kind == kindFile && err == nil {
		err = unpackFile(ctx, r, files)
	}
	if r.kind == kindSubtree && err == nil {
		err = unpackLeaves(ctx, r, files)
	}
	if r.kind != kindEnd && err == nil {
		err = r.damaged("a record is out of place")
	}
	return err
}

func unpackFile(ctx context.Context, r *reader, files disk.FS) error {
	name := string(r.body)
	if !allowed(name) {
		return r.damaged(fmt.Sprintf("a node's folder has no place for %.100q", name))
	}
	if err := files.MkdirAll(path.Dir(name)); err != nil {
		return err
	}
	return disk.Replace(files, name, func(f disk.File) error {
		out := io.NewOffsetWriter(f, 0)
		return r.data(func(b []byte) error {
			_, err := out.Write(b)
			return errors.Join(err, ctx.Err())
		})
	})
}

func unpackLeaves(ctx context.Context, r *reader, files disk.FS) (err error) {
	files, err = disk.Sub(files, path.Join(config.DataDir, ledger.Dir))
	if err != nil {
		return err
	}
	if len(r.body) != 2 || r.body[0] > r.body[1] {
		return r.damaged("a subtree has no number")
	}
	store, err := leafstore.Open(files, leafstore.Options{Fillers: 1}) // so that subtrees are asked for in order
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	last := r.body[1]
	var unread error // says more to a person than the store's account of it
	err = store.FillFrom(r.body[0], last, r.Round, func(subtree uint8, visit func([]proof.Leaf) error) error {
		unread = readSubtree(ctx, r, subtree, last, visit)
		return unread
	})
	return cmp.Or(unread, err)
}

func readSubtree(ctx context.Context, r *reader, subtree, last uint8, visit func([]proof.Leaf) error) error {
	if r.kind != kindSubtree || !bytes.Equal(r.body, []byte{subtree, last}) {
		return r.damaged(fmt.Sprint("it lacks subtree ", subtree))
	}
	return r.data(func(b []byte) error {
		leaves, err := wire.ParseLeaves(b)
		if err != nil {
			return r.damaged(err.Error())
		}
		return errors.Join(visit(leaves), ctx.Err())
	})
}
