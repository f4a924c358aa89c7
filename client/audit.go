package client

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/proof/witness"
)

// pageTimeout allows for a busy replica, which scans for audits last of all.
const pageTimeout = 45 * time.Second

// Audit shows that the tree of round To is that of round From plus Inserted leaves.
type Audit struct {
	From     proof.Header
	To       proof.Checkpoint
	Inserted uint64
}

// Audit checks every insert between two rounds, trusting not even the
// committee's checks. It may take minutes, and resumes where it was if it loses
// a gateway. progress, if not nil, gets the share done so far, from 0 to 1.
func (c *Client) Audit(ctx context.Context, from, to uint64, progress func(done float64)) (Audit, error) {
	ends, err := c.Consistency(ctx, from, to)
	if err != nil {
		return Audit{}, err
	}
	audit := Audit{From: ends.From, To: ends.To}
	auditor := witness.NewAuditor(proof.Standard, audit.From, audit.To.Header)
	var wrong error
	err = c.persist(ctx, pageTimeout, func(ctx context.Context, g *gateway, alive func()) error {
		stream, err := g.rpc.Audit(ctx, &pb.AuditRequest{From: from, To: to, Cursor: auditor.Cursor().String()})
		if err != nil {
			return err
		}
		defer stream.Close()
		for err == nil && !auditor.Done() {
			if !stream.Receive() {
				return errors.Join(errors.New("the audit was cut short"), stream.Err())
			}
			alive()
			if err = auditor.Add(stream.Msg().Page); err == nil && progress != nil {
				progress(shareDone(auditor))
			}
		}
		if err == nil {
			audit.Inserted, err = auditor.Finish()
		}
		if err != nil {
			// Any page so far may be the false one, so there is no place to resume from.
			wrong = c.badAnswer(g, err)
		}
		return nil
	})
	if err = errors.Join(err, wrong); err != nil {
		return Audit{}, err
	}
	return audit, nil
}

func shareDone(a *witness.Auditor) float64 {
	if a.Done() {
		return 1
	}
	cursor := a.Cursor()
	return float64(binary.BigEndian.Uint32(cursor[:])) / (1 << 32)
}
