package operator

import (
	"context"
	"crypto"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/cluster/roster"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/gateway/access"
	"keelstone.example/keelstone/internal/ops/joining"
	"keelstone.example/keelstone/internal/sys/sudo"
)

// editions signs the operator's tokens file for the machines that run gateways.
//
// The operator's folder may be an old copy, or restored, and so have no tokens. To sign its file would then bring back what
// was revoked, and drop what was added. So an edition is signed only once a machine has said which it has.
type editions struct {
	*Caller
	key crypto.Signer

	// own is the last that this folder signed or took, and newest the last that it or any machine has.
	own, newest *joining.Tokens
	answered    []roster.Machine
	silent      []string
	// former is the last edition that a machine has from a former key.
	former wire.TokensStamp
}

// ask learns which editions there are.
func (e *editions) ask(ctx context.Context) (err error) {
	f := e.folder
	if e.own, err = joining.ReadTokens(f.Dir); err != nil {
		return fmt.Errorf("%w\nDelete it, and run `keelstone token publish`", err)
	}
	e.newest = e.own
	machines := gatewayMachines(f.Roster)
	for i, stock := range e.supplyAll(ctx, machines, &wire.MachineSupply{Has: e.own.Stamp()}) {
		if stock == nil {
			e.silent = append(e.silent, machines[i].Name)
			continue
		}
		if e.answered = append(e.answered, machines[i]); stock.Has.Operator != f.OperatorKey && stock.Has.Serial > e.former.Serial {
			e.former = stock.Has
		}
		if theirs := (*joining.Tokens)(stock.Tokens); theirs.Replaces(f, e.newest.Stamp()) {
			e.newest = theirs
		}
	}
	return nil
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
		return false, fmt.Errorf("%s is missing, and no machine that runs a gateway answers: start one", master)
	case e.newest == nil, !missing && e.newest == e.own:
		return false, e.checkAfterRotation()
	case !missing && hash != e.own.Stamp().Hash && hash != e.newest.Hash:
		return false, fmt.Errorf("%s has changes, and another copy of this folder has sent the gateways other tokens: "+
			"delete it to take those, or run `keelstone token publish` to replace them", master)
	case e.newest != e.own && len(e.silent) > 0: // what this folder then signed could overtake a revocation that only those have
		return false, fmt.Errorf("%s is out of date, and the newest tokens may be on %s: start those, or "+
			"put the tokens that should hold in that file and run `keelstone token publish`", master, strings.Join(e.silent, ", "))
	}
	if file, err = e.newest.File(); err == nil {
		err = config.WriteFile(master, file, 0o600)
	}
	if err != nil {
		return false, err
	}
	return e.newest != e.own, e.newest.Store(e.folder.Dir)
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
func (e *editions) sign() (*joining.Tokens, error) {
	f := e.folder
	file, err := sudo.ReadFile(f.Path(config.TokensFile))
	switch last := e.newest.Stamp(); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case last.Operator == f.OperatorKey && last.Hash == sha256.Sum256(file):
		return e.newest, e.newest.Store(f.Dir)
	case e.answered == nil && len(gatewayMachines(f.Roster)) > 0:
		return nil, nil
	}
	if _, err := access.ListTokens(f.Path(config.TokensFile)); err != nil { // no gateway would take it
		return nil, err
	}
	t, err := joining.SignTokens(f, e.key, e.newest.Stamp().Serial+1, file)
	if err != nil {
		return nil, err
	}
	return t, t.Store(f.Dir)
}

// send gives the machines the folder's file, and names those that did not take it.
func (e *editions) send(ctx context.Context) (missed []string, err error) {
	t, err := e.sign()
	if err != nil {
		return nil, err
	}
	for _, m := range gatewayMachines(e.folder.Roster) {
		missed = append(missed, m.Name)
	}
	for i, stock := range e.supplyAll(ctx, e.answered, &wire.MachineSupply{Has: t.Stamp(), Tokens: (*wire.Tokens)(t)}) {
		if stock != nil && t != nil && stock.Has == t.Stamp() {
			missed = without(missed, []string{e.answered[i].Name})
		}
	}
	return missed, nil
}

// tokensToSend returns the newest edition, or nil if there is none, and the machines that answer. It takes its turn with the commands that edit the tokens.
func (o *Operator) tokensToSend(ctx context.Context) (t *joining.Tokens, answered []roster.Machine, err error) {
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
			o.Say("someone else sent the gateways other tokens, and they get this folder's again: if that was you, check `keelstone token list` for any that you revoked")
		}
		t, err = e.sign()
		return err
	})
	return t, e.answered, err
}

// viaMachines runs change on the operator's file, between taking the machines' tokens and sending them the result.
// With overrule, the file counts even if they have had others since.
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
