package operator

import (
	"bytes"
	"context"
	"crypto"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/sys/sudo"
	"keelstone.example/keelstone/proof"
)

// unrevokedFile is the operator's tokens file, as it was before it last took other copies' revocations.
const unrevokedFile = "tokens.unrevoked.json"

// editions signs the operator's tokens file for the machines that run gateways.
//
// The operator's folder may be an old copy, or restored, and so have no tokens. To sign its file would then bring back what
// was revoked, and drop what was added. So an edition is signed only once a machine has said which it has,
// and every revocation that the folder had not heard of goes into its file first.
type editions struct {
	*Caller
	key crypto.Signer

	// own is the last that this folder signed or took, and newest the last that it or any machine has.
	own, newest *joining.Edition
	others      joining.Shelf // those whose revocations count
	answered    []roster.Machine
	silent      []string
	// former is the last edition that a machine has from a former key.
	former wire.TokensStamp
	// notice says what sign has changed in the folder's file, if anything.
	notice string
}

// ask learns which editions there are.
func (e *editions) ask(ctx context.Context) error {
	f := e.folder
	stored, err := joining.ReadShelf(f.Dir)
	if err != nil {
		return fmt.Errorf("%w\nDelete it, and run `keelstone token publish`", err)
	}
	e.own, e.newest, e.others = stored.Newest(), stored.Newest(), slices.Clone(stored)
	machines := gatewayMachines(f.Roster)
	shelves, stamps := make([]joining.Shelf, len(machines)), make([]*wire.TokensStamp, len(machines))
	var calls sync.WaitGroup
	for i, m := range machines {
		calls.Go(func() { shelves[i], stamps[i] = e.shelfOf(ctx, m, stored.Signatures()) })
	}
	calls.Wait()
	for i, has := range stamps {
		if has == nil {
			e.silent = append(e.silent, machines[i].Name)
		} else if e.answered = append(e.answered, machines[i]); has.Operator != f.OperatorKey && has.Serial > e.former.Serial {
			e.former = *has
		}
		for _, theirs := range shelves[i] {
			if theirs.Operator == f.OperatorKey && theirs.Follows(e.newest) {
				e.newest = theirs
			}
		}
	}
	for i, shelf := range shelves {
		for _, theirs := range shelf {
			if theirs.Operator == f.OperatorKey && theirs.Serial >= e.newest.Since || slices.Contains(f.Trust.FormerKeys, theirs.Operator) && e.unheard(machines[i].Name) {
				e.others = append(e.others, theirs)
			}
		}
	}
	return nil
}

// shelfOf returns a machine's editions, less those that the folder has, and names its newest. That is nil if the machine is silent.
func (e *editions) shelfOf(ctx context.Context, m roster.Machine, has []proof.Signature) (shelf joining.Shelf, newest *wire.TokensStamp) {
	for {
		stock := e.supplyAll(ctx, []roster.Machine{m}, &wire.MachineSupply{Has: slices.Concat(has, shelf.Signatures())})[0]
		if stock == nil {
			return shelf, nil
		}
		if stock.Tokens == nil || len(shelf) == joining.MaxShelved {
			return shelf, &stock.Has
		}
		theirs, err := joining.OpenTokens(e.folder, stock.Tokens)
		if err != nil {
			return shelf, &stock.Has
		}
		shelf = append(shelf, theirs)
	}
}

// unheard reports whether a machine has yet to say what former keys have revoked. It may do so once, as a thief can go on signing.
func (e *editions) unheard(machine string) bool {
	return e.newest.Stamp().Operator != e.folder.OperatorKey || slices.Contains(e.newest.Unheard, machine)
}

// take makes the newest edition the folder's file, unless that has changes of its own. It reports whether another copy of the folder signed it.
func (e *editions) take() (theirs bool, err error) {
	master := e.folder.Path(config.TokensFile)
	file, err := sudo.ReadFile(master)
	missing := errors.Is(err, fs.ErrNotExist)
	switch hash := sha256.Sum256(file); {
	case err != nil && !missing:
		return false, err
	case missing && e.newest == nil && e.answered == nil: // a new file would replace whatever they have
		return false, errors.New("no machine that runs a gateway answers, and a new or restored folder must first ask those for their tokens: " +
			"start one, then run this command again")
	case e.newest == nil, !missing && e.newest == e.own:
		return false, e.checkAfterRotation()
	case !missing && hash != e.own.Stamp().Hash && hash != e.newest.Hash:
		return false, fmt.Errorf("%s has changes, and another copy of this folder has sent the gateways other tokens: "+
			"delete it to take those, or run `keelstone token publish` to replace them", master)
	case e.newest != e.own && len(e.silent) > 0: // what this folder then signed could overtake a revocation that only those have
		return false, fmt.Errorf("%s is out of date, and the newest tokens may be on %s: start those, or "+
			"put the tokens that should hold in that file and run `keelstone token publish`", master, strings.Join(e.silent, ", "))
	}
	if err := config.WriteFile(master, e.newest.File, 0o600); err != nil {
		return false, err
	}
	taken := joining.Shelf{e.newest}
	if theirs = e.newest != e.own; theirs && e.own != nil {
		taken = append(taken, e.own) // no machine may have its revocations
	}
	e.own = e.newest
	return theirs, taken.Store(e.folder.Dir)
}

// checkAfterRotation keeps a folder that has never signed or taken an edition, as one from a backup, from replacing a former key's.
// Its file may have tokens that were revoked, and theirs may have a thief's, so only a person can choose.
func (e *editions) checkAfterRotation() error {
	master := e.folder.Path(config.TokensFile)
	file, _ := sudo.ReadFile(master) // one that cannot be read is not theirs
	if e.newest != nil || e.former.Serial == 0 || sha256.Sum256(file) == e.former.Hash {
		return nil
	}
	return fmt.Errorf("the gateways keep tokens that a former key signed: check a gateway's file, copy it to %s, and run `keelstone token publish`", master)
}

// sign returns the edition that has the folder's file, or nil if there can be none yet. It follows ask.
func (e *editions) sign() (*joining.Edition, error) {
	f := e.folder
	file, err := sudo.ReadFile(f.Path(config.TokensFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	known, unknown := e.revocations()
	if e.own == nil {
		unknown = append(unknown, e.others.NeverListed(file)...)
	}
	t, revoked, err := e.edition(file, unknown, known)
	if errors.Is(err, joining.ErrTooLarge) { // no number of past revocations, or of a thief's, may hold up the next
		t, revoked, err = e.edition(file, slices.DeleteFunc(unknown, access.Grant.IsDevice), nil)
	}
	if t == nil {
		return nil, err
	}
	if master := f.Path(config.TokensFile); revoked > 0 {
		if err := config.WriteFile(f.Path(unrevokedFile), file, 0o600); err != nil {
			return nil, err
		}
		if err := config.WriteFile(master, t.File, 0o600); err != nil {
			return nil, err
		}
		e.notice = fmt.Sprintf("another copy of this folder had revoked %d tokens, keys or devices, which stay revoked. If that was a thief, "+
			"copy %s over %s after `keelstone operator rotate`, and run `keelstone token publish`", revoked, f.Path(unrevokedFile), master)
	}
	return t, joining.Shelf{t}.Store(f.Dir)
}

// revocations returns the highest counts that it has heard of, and the grants that the folder did not know to be revoked.
func (e *editions) revocations() (known joining.Counts, unknown []access.Grant) {
	known = joining.Counts{}
	if e.own != nil {
		known.Raise(e.own.Counts)
	}
	for _, theirs := range e.others {
		if theirs.Operator == e.folder.OperatorKey {
			known.Raise(theirs.Counts)
			continue
		}
		for _, g := range theirs.Counts.RevokedSince(known) { // a thief's count could leave no room to restore it
			known[g] |= 1
		}
	}
	return known, known.UnknownTo(e.own)
}

// edition returns one that has a file less some grants, and says how many of those the file had. With no known counts, they begin again.
func (e *editions) edition(file []byte, revoke []access.Grant, known joining.Counts) (t *joining.Edition, revoked int, err error) {
	f, last := e.folder, e.newest
	if file, revoked, err = access.Revoke(file, revoke); err != nil { // no gateway would take it
		return nil, 0, fmt.Errorf("%s: %w", f.Path(config.TokensFile), err)
	}
	serial := last.Stamp().Serial + 1
	h := joining.History{Unheard: slices.DeleteFunc(slices.Clone(e.silent), func(machine string) bool { return !e.unheard(machine) })}
	if h.Counts, err = joining.CountsFor(file, known, e.own, last); err != nil {
		return nil, 0, err
	}
	present := last.Stamp().Operator == f.OperatorKey
	if known == nil {
		h.Since = serial
	} else if present {
		h.Since = last.Since
	}
	unchanged := present && bytes.Equal(last.File, file)
	switch unanswered := e.answered == nil && len(gatewayMachines(f.Roster)) > 0; {
	case unchanged && (unanswered || last.Equal(h)):
		return last, revoked, nil
	case unanswered:
		return nil, 0, nil
	}
	t, err = joining.SignTokens(f, e.key, serial, file, h)
	return t, revoked, err
}

// send gives the machines the folder's file, and names those that did not take it. It is an error if one
// says that it cannot store the file, since that one will not get it from the others either.
func (e *editions) send(ctx context.Context) (missed []string, err error) {
	t, err := e.sign()
	if err != nil {
		return nil, err
	}
	for _, m := range gatewayMachines(e.folder.Roster) {
		missed = append(missed, m.Name)
	}
	for i, stock := range e.supplyAll(ctx, e.answered, t.Supply()) {
		switch name := e.answered[i].Name; {
		case stock == nil || t == nil:
		case stock.Problem != "":
			err = errors.Join(err, fmt.Errorf("%s cannot store it (%.500s)", name, stock.Problem))
		case stock.Has == t.Stamp():
			missed = without(missed, []string{name})
		}
	}
	return missed, err
}

// tokensToSend returns the newest edition, or nil if there is none, and the machines that answer. It takes its turn with the commands that edit the tokens.
func (o *Operator) tokensToSend(ctx context.Context) (t *joining.Edition, answered []roster.Machine, err error) {
	e := &editions{Caller: o.Caller, key: o.Signer}
	err = (&Tokens{Master: o.Path(config.TokensFile)}).alone(func() error {
		if err := e.ask(ctx); err != nil || e.newest != e.own { // they may be a thief's, so only a command for tokens takes them
			t = e.newest
			return err
		}
		if err := e.checkAfterRotation(); err != nil {
			o.Say(err.Error())
			return nil
		}
		if own := e.own.Stamp(); own.Operator == e.former.Operator && own.Serial <= e.former.Serial && own.Hash != e.former.Hash {
			o.Say("someone else sent the gateways other tokens, and they get this folder's again: if that was you, check `keelstone token list` for any that you added")
		}
		if t, err = e.sign(); e.notice != "" {
			o.Say(e.notice)
		}
		return err
	})
	return t, e.answered, err
}

// viaMachines runs change on the operator's file, between taking the machines' tokens and sending them the result.
// With overrule, the file counts even if they have had others since, less what those have revoked.
func (t *Tokens) viaMachines(ctx context.Context, overrule bool, change func() error) error {
	if t.operator == nil || len(gatewayMachines(t.operator.Roster)) == 0 {
		return change()
	}
	key, err := t.operator.Signer()
	if err != nil {
		return err
	}
	caller, err := newCaller(t.operator, key)
	if err != nil {
		return err
	}
	defer caller.transport.Close()
	e := &editions{Caller: caller, key: key}
	if err = e.ask(ctx); err == nil && !overrule {
		t.Took, err = e.take()
	}
	if err != nil {
		return err
	}
	if err := change(); err != nil {
		return err
	}
	t.Missed, t.Unsent = e.send(ctx)
	t.Notice = e.notice
	for _, n := range t.operator.Roster.ServingGateways() {
		if t.Unsent == nil && n.On != "" && !slices.Contains(t.Missed, n.On) {
			t.Reached++
		}
	}
	if t.Unsent == nil && t.Reached == 0 {
		t.Unsent = errors.New("no machine that runs a gateway has answered")
	}
	return nil
}
