package operator

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// A rotation lies in rotationDir until it is finished. That holds the files that
// it replaces in the operator's folder, and the old roster key.
const (
	rotationDir   = "rotation"
	formerKeyFile = "former.key"
)

// KeepArchive, among the names to keep, stands for the archive's place.
const KeepArchive = "archive"

// Rotation says how to treat what another copy of the operator's folder did.
type Rotation struct {
	// Keep names the nodes whose changes were the operator's own.
	Keep []string
	// UndoArchive says that a change of the archive's place was not.
	UndoArchive bool
	// Force shuts out a stranger's replicas that stay silent or unwilling, even if they may hold
	// a shard's only copy, and does without nodes that will not take the new key.
	Force bool
	// Abandon lists the shards whose strangers go at once, whatever they hold.
	Abandon []uint
}

// Rotate replaces the roster key and the TLS authority, and undoes what anyone else
// did with the old ones. It returns the nodes that have yet to take the new key.
//
//  1. New keys are made, and each node's folder gets a config.Trust. From then on that
//     node takes no roster from the old key, so a thief has nothing to race for.
//  2. The nodes say which rosters they were left with (gather.go).
//  3. The new key's first roster keeps of those only what data depends on (reclaim.go).
//  4. A stranger's replicas give up their names one at a time (evict.go).
//
// Each step can be repeated.
func (o *Operator) Rotate(ctx context.Context, how Rotation) (missing []string, err error) {
	o.rotating = true
	if !config.Exists(o.Path(rotationDir)) {
		if err := o.stageKeys(); err != nil {
			return nil, err
		}
	}
	crashPoint("keys-committed")
	if err := o.switchKeys(); err != nil {
		return nil, err
	}
	if err := o.handOut(ctx); err != nil {
		return nil, err
	}
	crashPoint("handed-out")
	o.explainHandOut()
	if o.Superseded {
		if err := o.takeOver(ctx, how); err != nil {
			return nil, err
		}
	}
	crashPoint("taken-over")
	if err := o.handOut(ctx); err != nil { // to the gateways that were kept
		return nil, err
	}
	if _, err := o.Resume(ctx); err != nil {
		return nil, err
	}
	if err := o.evictStrangers(ctx, how); err != nil {
		return nil, err
	}
	missing, err = o.awaitNewKey(ctx, how.Force)
	if err != nil {
		return nil, err
	}
	if err := sudo.RemoveAll(o.Path(setup.OwnFile)); err != nil {
		return nil, err
	}
	crashPoint("evicted")
	return missing, o.discard(rotationDir)
}

// awaitNewKey waits for the running nodes to take the new key's roster, and returns all that have
// not. Two seats may be liars who never will, so in the end it does without that many.
func (o *Operator) awaitNewKey(ctx context.Context, force bool) (missing []string, err error) {
	var deaf []string
	began := time.Now()
	err = o.await(ctx, "every running node to be given "+config.TrustFile+orForce, func(s *Survey) bool {
		missing = s.Missing(o.Roster)
		deaf = slices.DeleteFunc(slices.Clone(missing), func(name string) bool { return s.down[name] })
		seats := map[int]bool{} // a node of no seat counts under -1
		for _, name := range deaf {
			n, _ := o.Roster.Node(name)
			seats[n.Seat()] = true
		}
		mayBeLiars := !seats[-1] && len(seats) <= roster.Seats-proof.Quorum
		return force || len(deaf) == 0 || mayBeLiars && time.Since(began) > laggardPatience
	})
	if err == nil && len(deaf) > 0 {
		o.Say(fmt.Sprintf("going on without %s: each obeys the old key until it is given %s, so replace any that refuses",
			strings.Join(deaf, ", "), config.TrustFile))
	}
	return missing, err
}

// stageKeys makes the new keys, and commits to them with one rename.
func (o *Operator) stageKeys() error {
	if !o.Spread() && len(nodeFolders(o.root)) == 0 {
		return fmt.Errorf("%s holds no node folders, and nodes take a new key only from their folders", o.root)
	}
	if _, err := o.loadPublic(); err != nil {
		return err
	}
	if err := o.dropUnpublishedRecovery(); err != nil {
		return err
	}
	if config.Exists(o.Path(pendingDir)) {
		if err := o.adoptPending(); err != nil {
			return err
		}
	}
	scratch := o.Path(rotationDir + disk.TempSuffix)
	if err := errors.Join(setup.StartOwn(o.Folder), o.discard(rotationDir), sudo.Mkdir(scratch, 0o700)); err != nil {
		return err
	}
	key, network := config.NewKey(), *o.Network
	var err error
	if o.Spread() {
		network.CA, err = setup.NewAuthority(scratch)
	}
	err = errors.Join(err,
		config.WriteKey(filepath.Join(scratch, config.KeyFile), key),
		config.WriteKey(filepath.Join(scratch, formerKeyFile), o.key),
		config.WriteFile(filepath.Join(scratch, config.NetworkFile), network.Encode(), 0o644),
		config.WriteJSON(filepath.Join(scratch, config.TrustFile), o.newestTrust().Next(config.PublicKey(key))),
	)
	if err != nil {
		return err
	}
	crashPoint("keys-staged")
	return config.Rename(scratch, o.Path(rotationDir))
}

// newestTrust is the operator's own, unless its folder came from a backup that missed a
// rotation. The next must name that rotation's key, or no node could open its stored roster.
func (o *Operator) newestTrust() config.Trust {
	newest := o.Trust
	for _, f := range o.localNodes() {
		if slices.Contains(f.Trust.FormerKeys, newest.Key) {
			newest = f.Trust
		}
	}
	return newest
}

// switchKeys moves the staged files into the operator's folder, and reads that again.
func (o *Operator) switchKeys() error {
	for _, name := range []string{config.KeyFile, config.TrustFile, setup.AuthorityKeyFile, config.NetworkFile} {
		staged := o.Path(filepath.Join(rotationDir, name))
		if !config.Exists(staged) {
			continue
		}
		if err := config.Rename(staged, o.Path(name)); err != nil {
			return err
		}
		crashPoint("switched-" + name)
	}
	o.transport.Close()
	return o.load()
}

// handOut writes what the new keys need into every folder that is here: the trust,
// the authority, and the gateways' certificates.
func (o *Operator) handOut(ctx context.Context) error {
	own, err := o.own()
	if err != nil {
		return err
	}
	for _, f := range o.localNodes() {
		n, _ := own.Node(f.Name)
		leaving := n.Had(f.PublicKey[:]) && !own.Lists(f.Name, f.PublicKey[:])
		if leaving || f.OperatorKey == o.OperatorKey {
			continue
		}
		if err := config.WriteJSON(f.Path(config.TrustFile), o.Trust); err != nil {
			return err
		}
		crashPoint("trusted")
	}
	if !o.Spread() {
		return nil
	}
	if err := o.listAllGateways(own); err != nil {
		return err
	}
	for _, n := range own.ServingGateways() {
		if err := o.install(ctx, n, nil); err != nil { // if its addition was interrupted
			return err
		}
		if !setup.NeedsCertificate(o.FolderOf(n), o.Network.CA) {
			continue
		}
		if _, err := o.certify(n, nil); err != nil {
			return err
		}
	}
	return o.editCopies(func(n *proof.Network) { n.CA = setup.ReplaceAuthority(n.CA, o.Network.CA) })
}

func (o *Operator) explainHandOut() {
	o.Say(fmt.Sprint("the operator's key is now ", o.OperatorKey))
	if !o.Spread() {
		return
	}
	o.Say(fmt.Sprintf("copy %s into every node's folder on its machine, and start any node that has stopped as retired", o.Path(config.TrustFile)))
	o.Say(fmt.Sprintf("unless gateways have public certificates, copy each one's %s, %s and %s from its folder here, and give clients %s",
		config.TLSCertFile, config.TLSKeyFile, config.NetworkFile, o.publicPath()))
	o.Say("a proxy in front of them needs the new ca from that file first, or it will take them for down")
}

// localNodes lists the nodes' folders under the network's, and those of a pending change.
// Only their settings are read, as a thief may have left them with a roster that does not list them.
func (o *Operator) localNodes() []config.Folder {
	var nodes []config.Folder
	for _, dir := range slices.Concat(nodeFolders(o.root), nodeFolders(o.Path(filepath.Join(pendingDir, foldersDir)))) {
		f := config.Folder{Dir: dir}
		network, err := proof.LoadNetwork(f.Path(config.NetworkFile))
		if err != nil || network.ID != o.Network.ID || config.ReadJSON(f.Path(config.ConfigFile), &f.Config) != nil {
			continue
		}
		if trust, err := f.ReadTrust(); err == nil {
			f.Trust, f.OperatorKey = trust, trust.Key
		}
		nodes = append(nodes, f)
	}
	return nodes
}

// takeOver signs the new key's first roster, once no running node obeys the old key.
func (o *Operator) takeOver(ctx context.Context, how Rotation) error {
	found, err := o.gather(ctx, how)
	if err != nil {
		return err
	}
	// A folder from an old backup looks just like one whose keys were stolen. A wrong guess would stop the
	// archive, or leave it with a thief, and replicas would then drop signed spends that nothing else has.
	if theirs, ours := found.rosters[0].Archive, found.own.Archive; theirs != ours && !how.UndoArchive {
		return ChoiceError{fmt.Errorf("the nodes' archive is %q, but this folder's is %q. Run this command again: with --keep archive if "+
			"you made that change, as when the folder is from a backup, or else with --undo-archive", theirs, ours)}
	}
	var present []config.Folder
	if !o.Spread() { // or else the folders here are copies, which may be as old as the operator's
		present = o.localNodes()
	}
	lines := found.undone()
	lines = append(lines, found.leaveOutUnseen(present)...)
	next := found.reclaim(o.Trust)
	if err := o.noteLeftByAnotherCopy(next.Archive, found.seen); err != nil {
		return err
	}
	signed, err := next.Sign(o.Network.ID, o.key)
	if err != nil {
		return err
	}
	for _, line := range lines {
		o.Say(line)
	}
	if err := errors.Join(o.keepOwn(found.own), o.listOwnGateways(found.own)); err != nil {
		return err
	}
	return o.adopt(next, signed)
}

// listOwnGateways leaves out of the network files the gateways that are not in own.
func (o *Operator) listOwnGateways(own *roster.Roster) error {
	if err := o.listAllGateways(own); err != nil {
		return err
	}
	ours := setup.URLsInUse(o.Network, own)
	return o.editCopies(func(n *proof.Network) {
		n.Gateways = without(n.Gateways, without(o.Network.Gateways, ours))
		if len(n.Gateways) == 0 {
			n.Gateways = ours
		}
	})
}
