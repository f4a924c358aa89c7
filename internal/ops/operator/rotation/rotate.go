// Package rotation replaces the operator's keys, and undoes what a thief did with the old ones.
// Rotate lists the steps.
package rotation

import (
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/crypto/keyagent"
	"keelstone.example/keelstone/internal/crypto/signing"
	"keelstone.example/keelstone/internal/ops/operator"
	"keelstone.example/keelstone/internal/ops/setup"
	"keelstone.example/keelstone/internal/sys/disk"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// KeepArchive, among the names to keep, stands for the archive's place.
const KeepArchive = "archive"

// Options say how to treat what another copy of the operator's folder did.
type Options struct {
	// Keep names the nodes and machines whose changes were the operator's own.
	Keep []string
	// UndoArchive says that a change of the archive's place was not.
	UndoArchive bool
	// BringBack names the nodes and machines that someone else retired. A node whose folder is here does not need it.
	BringBack []string
	// Force shuts out a stranger's replicas that stay silent or unwilling, even if they may hold
	// a shard's only copy, does without nodes that will not take the new key, and asks about no retired one.
	Force bool
	// Abandon lists the shards whose strangers go at once, whatever they hold.
	Abandon []uint
	// Key, if set, is the new roster key. It may be in an agent.
	Key crypto.Signer
}

// Rotate replaces the roster key and the TLS authority, and undoes what anyone else
// did with the old ones. It returns the nodes that have yet to take the new key.
//
//  1. New keys are made, and each node's folder gets a config.Trust.
//  2. Five certifiers that have it choose an entry with the new key (old_key.go). Every other node follows that.
//  3. The new key's first roster keeps of the old key's last only what data depends on (findings.go, reclaim.go).
//  4. A stranger's replicas give up their names one at a time (evict.go).
//
// Each step can be repeated.
func Rotate(ctx context.Context, o *operator.Operator, how Options) (missing []string, err error) {
	o.Rotating = true
	if err := chooseKeys(o, how.Key); err != nil {
		return nil, err
	}
	operator.CrashPoint("keys-committed")
	if err := switchKeys(o); err != nil {
		return nil, err
	}
	if err := handOut(o); err != nil {
		return nil, err
	}
	operator.CrashPoint("handed-out")
	explainHandOut(o)
	for o.AwaitsRoster() || o.View.Height() == 0 { // twice, if the seats choose their first entry meanwhile
		if err := takeOver(ctx, o, how); err != nil {
			return nil, err
		}
	}
	operator.CrashPoint("taken-over")
	if _, err := o.Settle(ctx); err != nil {
		return nil, err
	}
	if err := handOut(o); err != nil { // to the gateways that were kept, or have just got their folders
		return nil, err
	}
	if err := evictStrangers(ctx, o, how); err != nil {
		return nil, err
	}
	missing, err = awaitNewKey(ctx, o, how.Force)
	if err != nil {
		return nil, err
	}
	if err := sudo.RemoveAll(o.Path(setup.OwnFile)); err != nil {
		return nil, err
	}
	operator.CrashPoint("evicted")
	return missing, o.Discard(operator.RotationDir)
}

// awaitNewKey waits for the running nodes to take the new key's roster, and returns all that have
// not. Two seats may be liars who never will, so in the end it does without that many.
func awaitNewKey(ctx context.Context, o *operator.Operator, force bool) (missing []string, err error) {
	var deaf []string
	began := time.Now()
	err = o.Await(ctx, "every running node to take the new key's roster (--force does without any that will not)", func(s *operator.Survey) bool {
		missing = s.Missing(o.Roster)
		deaf = slices.DeleteFunc(slices.Clone(missing), func(name string) bool { return s.Down[name] })
		seats := map[int]bool{} // a node of no seat counts under -1
		for _, name := range deaf {
			n, _ := o.Roster.Node(name)
			seats[n.Seat()] = true
		}
		mayBeLiars := !seats[-1] && len(seats) <= roster.Seats-proof.Quorum
		return force || len(deaf) == 0 || mayBeLiars && time.Since(began) > laggardPatience
	})
	if err == nil && len(deaf) > 0 {
		o.Say(fmt.Sprintf("going on without %s: each runs and has not taken the new key, so replace any that stays so", strings.Join(deaf, ", ")))
	}
	return missing, err
}

// chooseKeys stages the keys that this run moves to, unless an earlier run has. key may be nil.
func chooseKeys(o *operator.Operator, key crypto.Signer) error {
	switch {
	case !config.Exists(o.Path(operator.RotationDir)):
		return stageKeys(o, key)
	case key == nil || config.PublicKey(key) == stagedKey(o):
		o.Say("an earlier rotation was interrupted, so this run finishes it, and makes no new keys: if those may be stolen too, rotate again afterwards")
		return nil
	}
	// The earlier key may be unable to finish. The certifiers may have taken it, so it must become one of the former keys.
	if err := switchKeys(o); err != nil {
		return err
	}
	if err := stageKeys(o, key); err != nil {
		return err
	}
	o.Say("an earlier rotation, to another key, was interrupted, and this one takes its place")
	return nil
}

// stagedKey returns the new key of a rotation that is under way.
func stagedKey(o *operator.Operator) proof.PublicKey {
	if key, err := config.ReadSigner(o.Path(filepath.Join(operator.RotationDir, config.KeyFile))); err == nil {
		return config.PublicKey(key)
	}
	return config.PublicKey(o.Signer)
}

const (
	// trialDomain begins a message that is signed only to see that it can be, and which means nothing.
	trialDomain = "keelstone/trial1"
	// rosterHeadroom is for the former keys that a rotation adds to the roster, and for a few changes after it.
	rosterHeadroom = 1 << 10
)

// checkNewKey refuses a key that cannot sign a roster, or that the network has used before.
func checkNewKey(o *operator.Operator, key crypto.Signer) error {
	public, trust := config.PublicKey(key), newestTrust(o)
	if _, listed := o.Roster.ByKey(public[:]); listed || public == trust.Key || slices.Contains(trust.FormerKeys, public) {
		return fmt.Errorf("the key %s has served in this network already: make a new one", public)
	}
	if _, err := signing.Secret(key); err != nil {
		return err
	}
	// A key signs a whole roster, and an agent or a module may refuse one that is long. Once the certifiers have the key, that would be too late to learn.
	body, err := json.Marshal(o.Roster)
	if err != nil {
		return err
	}
	trial := append([]byte(trialDomain), make([]byte, len(body)+rosterHeadroom)...)
	if signature, err := signing.By(key, trial); err != nil || !public.Verify(trial, signature) {
		return fmt.Errorf("the new key cannot sign %d bytes, which this network's roster needs, so it is not taken: %w", len(trial), cmp.Or(err, errors.New("its signature is false")))
	}
	return nil
}

// stageKeys makes the new keys, but for one that is given, and commits to them with one rename.
func stageKeys(o *operator.Operator, key crypto.Signer) error {
	if key == nil {
		present, _ := o.Folder.Signer() // it may be lost
		if _, inAgent := present.(*keyagent.Key); inAgent {
			return errors.New("the operator's key is in an agent, so name its successor with --key: `keelstone key link` writes that file")
		}
		key = config.NewKey()
	}
	if err := checkNewKey(o, key); err != nil {
		return err
	}
	if !o.Spread() && !o.HoldsNodes() {
		return fmt.Errorf("%s holds no node folders, and nodes take a new key only from their folders", o.Root)
	}
	if _, err := o.LoadPublic(); err != nil {
		return err
	}
	scratch := o.Path(operator.RotationDir + disk.TempSuffix)
	if err := errors.Join(setup.StartOwn(o.Folder), o.Discard(operator.RotationDir), sudo.Mkdir(scratch, 0o700)); err != nil {
		return err
	}
	network := *o.Network
	var err error
	if o.Spread() {
		network.CA, err = setup.NewAuthority(scratch)
	}
	err = errors.Join(err,
		config.WriteSigner(filepath.Join(scratch, config.KeyFile), key),
		config.WriteFile(filepath.Join(scratch, config.NetworkFile), network.Encode(), 0o644),
		config.WriteJSON(filepath.Join(scratch, config.TrustFile), newestTrust(o).Next(config.PublicKey(key))),
	)
	if err != nil {
		return err
	}
	operator.CrashPoint("keys-staged")
	return config.Rename(scratch, o.Path(operator.RotationDir))
}

// newestTrust is the operator's own, unless its folder came from a backup that missed a
// rotation. The next must name that rotation's key, or no node could open its stored roster.
func newestTrust(o *operator.Operator) config.Trust {
	newest := o.Trust
	for _, f := range o.LocalNodes() {
		if slices.Contains(f.Trust.FormerKeys, newest.Key) {
			newest = f.Trust
		}
	}
	return newest
}

// switchKeys moves the staged files into the operator's folder, and reads that again.
func switchKeys(o *operator.Operator) error {
	for _, name := range []string{config.KeyFile, config.TrustFile, setup.AuthorityKeyFile, config.NetworkFile} {
		staged := o.Path(filepath.Join(operator.RotationDir, name))
		if !config.Exists(staged) {
			continue
		}
		if err := config.Rename(staged, o.Path(name)); err != nil {
			return err
		}
		operator.CrashPoint("switched-" + name)
	}
	return o.Reload()
}

// handOut writes what the new keys need into every folder that is here: the trust,
// the authority, and the gateways' certificates.
func handOut(o *operator.Operator) error {
	own, err := o.Own()
	if err != nil {
		return err
	}
	for _, f := range o.LocalNodes() {
		n, _ := own.Node(f.Name)
		leaving := n.Had(f.PublicKey[:]) && !own.Lists(f.Name, f.PublicKey[:])
		if leaving || f.OperatorKey == o.OperatorKey && slices.Equal(f.Trust.FormerKeys, o.Trust.FormerKeys) {
			continue
		}
		if err := config.WriteJSON(f.Path(config.TrustFile), o.Trust); err != nil {
			return err
		}
		operator.CrashPoint("trusted")
	}
	if !o.Spread() {
		return nil
	}
	if err := o.ListAllGateways(own); err != nil {
		return err
	}
	for _, n := range own.ServingGateways() {
		if n.On != "" || o.IsStaged(n) || !setup.NeedsCertificate(o.FolderOf(n), o.Network.CA) { // an interrupted change is settled first
			continue
		}
		if _, err := o.Certify(n, nil); err != nil {
			return err
		}
	}
	return o.EditCopies(func(n *proof.Network) { n.CA = setup.ReplaceAuthority(n.CA, o.Network.CA) })
}

func explainHandOut(o *operator.Operator) {
	o.Say(fmt.Sprint("the operator's key is now ", o.OperatorKey))
	if !o.Spread() {
		return
	}
	o.Say(fmt.Sprintf("copy %s into each certifier's folder on its machine, and start any node that a thief has retired, if it has stopped", o.Path(config.TrustFile)))
	o.Say(fmt.Sprintf("unless gateways have public certificates, copy each one's %s, %s and %s from its folder here, and give clients %s",
		config.TLSCertFile, config.TLSKeyFile, config.NetworkFile, o.PublicPath()))
	for _, n := range o.Roster.ServingGateways() {
		if n.On != "" {
			o.Say(fmt.Sprintf("afterwards, give %s its certificate with `keelstone gateway renew --dir %s --node %s`", n.On, o.Root, n.Name))
		}
	}
	o.Say("a proxy in front of them needs the new ca from that file first, or it will take them for down")
}

// takeOver ends the old key, and publishes the new one's first roster.
func takeOver(ctx context.Context, o *operator.Operator, how Options) error {
	held, err := endOldKey(ctx, o)
	if err != nil || !o.AwaitsRoster() { // an earlier run's may have been chosen since
		return err
	}
	operator.CrashPoint("rotated")
	found, err := examine(ctx, o, held, how)
	if err != nil {
		return err
	}
	// A folder from an old backup looks just like one whose keys were stolen. A wrong guess would stop the
	// archive, or leave it with a thief, and replicas would then drop signed spends that nothing else has.
	if theirs, ours := held.Archive, found.own.Archive; theirs != ours && !how.UndoArchive {
		return operator.ChoiceError(fmt.Sprintf("the nodes' archive is %q, but this folder's is %q. Run this command again: with --keep archive if "+
			"you made that change, as when the folder is from a backup, or else with --undo-archive", theirs, ours))
	}
	if err := checkDecided(o, how, found.displaced()...); err != nil {
		return err
	}
	lines, returns := found.undone(), func(n roster.Node) bool { return mayReturn(o, how, n) }
	machines, err := found.leaveMachinesOut(how, returns)
	if err != nil {
		return err
	}
	lines = slices.Concat(lines, machines, found.leaveOut(returns))
	next := found.reclaim(o.Trust)
	before, err := o.Own()
	if err != nil {
		return err
	}
	if err := o.NoteLeftByAnotherCopy(before.Archive, next, found.seen); err != nil {
		return err
	}
	signed, err := next.Sign(o.Network.ID, o.Signer)
	if err != nil {
		return err
	}
	for _, line := range lines {
		o.Say(line)
	}
	if err := errors.Join(o.KeepOwn(found.own), o.ListOwnGateways(found.own)); err != nil {
		return err
	}
	if err := o.PublishRoster(ctx, next, signed); err != nil || o.AwaitsRoster() {
		return err
	}
	back := slices.DeleteFunc(found.own.Servers(), func(n roster.Node) bool {
		return n.Address == nowhere || held.Lists(n.Name, n.Key) || !next.Lists(n.Name, n.Key)
	})
	return awaitReturn(ctx, o, back...)
}
