package client

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

const (
	// pageTimeout allows for a busy replica, which scans for audits last of all.
	pageTimeout = 45 * time.Second
	// auditTurn is how long one gateway serves an audit before the next goes on
	// with it. Otherwise one could hold it for ever, with pages that cover next to nothing.
	auditTurn = time.Minute
)

// ErrAuditFailed means that the pages of every gateway, each taken alone, failed
// the audit. Either all of them lie, or the later tree is not the earlier one
// with leaves added. It comes with ErrBadAnswer.
var ErrAuditFailed = errors.New("no gateway can show that the tree only grew")

var errTurnOver = errors.New("its turn at the audit is over")

// Audit shows that the tree of round To is that of round From plus Inserted leaves.
type Audit struct {
	From     proof.Header
	To       proof.Checkpoint
	Inserted uint64
}

// Audit checks every insert between two rounds, trusting not even the
// committee's checks. It may take minutes, and resumes where it was if it loses
// a gateway. If pages are false it starts again, and one honest gateway is
// enough. progress, if not nil, gets the share done so far, from 0 to 1.
func (c *Client) Audit(ctx context.Context, from, to uint64, progress func(done float64)) (Audit, error) {
	ends, err := c.Consistency(ctx, from, to)
	if err != nil {
		return Audit{}, err
	}
	run := &auditRun{
		client: c, audit: Audit{From: ends.From, To: ends.To}, progress: progress,
		own: map[*gateway]*auditPass{}, lies: map[*gateway]error{},
	}
	run.joint = run.newPass()
	err = c.persist(ctx, len(c.gateways), pageTimeout, run.try)
	switch {
	case denied(err):
		return Audit{}, fmt.Errorf("an audit needs an access token with the right to audit, from `keelstone token add --audit`: %w", err)
	case err != nil:
		return Audit{}, err
	case run.failure != nil:
		return Audit{}, run.failure
	}
	return run.audit, nil
}

// auditRun is one audit, across gateways. They begin by serving one joint pass.
// A false page may show only at the end, when nobody can say whose it was. So if
// that pass fails, each gateway gets a pass of its own.
type auditRun struct {
	client   *Client
	audit    Audit
	progress func(done float64)

	joint   *auditPass // nil once it has failed
	own     map[*gateway]*auditPass
	lies    map[*gateway]error // of those whose pages failed with no other's among them
	failure error              // set once that is all of them
}

// auditPass is one reading of the ID space, from zero upwards.
type auditPass struct {
	*witness.Auditor
	sources map[*gateway]bool
}

func (r *auditRun) newPass() *auditPass {
	return &auditPass{witness.NewAuditor(proof.Standard, r.audit.From, r.audit.To.Header), map[*gateway]bool{}}
}

func (r *auditRun) passFor(g *gateway) *auditPass {
	if r.joint != nil {
		return r.joint
	}
	if r.own[g] == nil {
		r.own[g] = r.newPass()
	}
	return r.own[g]
}

// try gives g a turn. It returns nil once the audit has passed, or failed for good.
func (r *auditRun) try(ctx context.Context, g *gateway, alive func()) error {
	if r.lies[g] != nil {
		return r.lies[g]
	}
	pass, began := r.passFor(g), time.Now()
	stream, err := g.rpc.Audit(ctx, &pb.AuditRequest{From: r.audit.From.Round, To: r.audit.To.Round, Cursor: pass.Cursor().String()})
	if err != nil {
		return err
	}
	defer stream.Close()
	for !pass.Done() {
		if len(r.client.gateways) > 1 && time.Since(began) > auditTurn {
			return errTurnOver
		}
		if !stream.Receive() {
			return cmp.Or(stream.Err(), errors.New("the audit was cut short"))
		}
		alive()
		pass.sources[g] = true
		if err := pass.Add(stream.Msg().Page); err != nil {
			return r.discard(pass, g, err)
		}
		if r.progress != nil {
			r.progress(shareDone(pass.Auditor))
		}
	}
	r.audit.Inserted, err = pass.Finish()
	if err != nil {
		return r.discard(pass, g, err)
	}
	return nil
}

// discard ends a pass that failed during g's turn.
func (r *auditRun) discard(pass *auditPass, g *gateway, err error) error {
	r.joint = nil
	if len(pass.sources) > 1 {
		return fmt.Errorf("the pages of several gateways fail together: %w", err)
	}
	r.lies[g] = r.client.badAnswer(g, err)
	if len(r.lies) < len(r.client.gateways) {
		return r.lies[g]
	}
	r.failure = fmt.Errorf("%w: %w", ErrAuditFailed, r.lies[g])
	return nil
}

func shareDone(a *witness.Auditor) float64 {
	if a.Done() {
		return 1
	}
	cursor := a.Cursor()
	return float64(binary.BigEndian.Uint32(cursor[:])) / (1 << 32)
}
