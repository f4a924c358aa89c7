package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"time"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

// Status is one gateway's view of the network. Only Checkpoint is verified.
type Status struct {
	Checkpoint proof.Checkpoint // the newest certified round
	Gateway    string           // the name of the gateway that answered
	Paused     bool             // no round has been certified lately
	Nodes      []NodeStatus
	Archive    ArchiveStatus
	Shards     []uint16   // in that round. Nodes also has the replicas of any that splits have yet to make
	Forecasts  []Forecast // of the shards that have one, in order
	Problems   []Problem  // worst first
	Margins    []Margin   // none from a mirror, which diagnoses nothing
	Stop       *Stop      // only from CanStop
}

// Forecast is how many whole days a shard has until the first of its replicas is full, if it
// grows as in the last weeks. 36,500 stands for any longer time.
type Forecast struct {
	Shard, MemoryDays, DiskDays uint32
}

// ArchiveStatus is the health of the network's archive.
type ArchiveStatus struct {
	State  string // none, copying, lagging, damaged, unknown or current
	Round  uint64 // the archive has every shard up to here
	Detail string // what is wrong, if anything
}

// maxDetailBytes fits all that a node waits for after a full stop, and what to do about it.
const maxDetailBytes = 600

// NodeStatus is one node's health.
type NodeStatus struct {
	Name, Role        string
	Up, Ready, Leader bool
	Round             uint64 // the newest that it has applied
	Detail            string // why a leader takes no new spends
	Version           string // the build that it runs; empty while it is down
	Site              string // the data centre that it runs in; empty if the network names none
	Sequencer         bool   // it is the replica that closes rounds
	QuorumStart       bool   // it is a certifier that approves starting on a quorum after a full stop
}

// Status answers even while rounds are paused. It asks each gateway at most
// once, and reports a pause only if no gateway that answers sees fresh rounds.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return c.status(ctx, &pb.StatusRequest{Diagnose: true})
}

// CanStop is Status, and also says whether some nodes, machines and sites can be stopped together.
func (c *Client) CanStop(ctx context.Context, names ...string) (Status, error) {
	status, err := c.status(ctx, &pb.StatusRequest{CanStop: names})
	if err == nil && status.Stop == nil {
		return Status{}, errors.New("the gateway does not say what can be stopped")
	}
	return status, err
}

// statusHeadStart is how long a gateway has before the next is asked too. One may wait half a second for a round.
const statusHeadStart = 750 * time.Millisecond

// statuses yields the gateways' answers as they come. It asks the next when one has answered or is late.
func (c *Client) statuses(ctx context.Context, request *pb.StatusRequest) iter.Seq2[Status, error] {
	type answer struct {
		status Status
		err    error
	}
	return func(yield func(Status, error) bool) {
		var asking sync.WaitGroup
		defer asking.Wait()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		first, answers := c.route.Current(), make(chan answer, len(c.gateways))
		for asked, answered := 0, 0; answered < len(c.gateways); {
			if asked < len(c.gateways) {
				g := c.gateway(first + asked)
				asked++
				asking.Go(func() {
					status, err := c.statusOf(ctx, g, request)
					answers <- answer{status, err}
				})
			}
			select {
			case a := <-answers:
				if answered++; !yield(a.status, a.err) {
					return
				}
			case <-time.After(statusHeadStart):
			}
		}
	}
}

func (c *Client) status(ctx context.Context, request *pb.StatusRequest) (Status, error) {
	ctx, cancel := c.wholeCall(ctx)
	defer cancel()
	if err := c.rounds.awaitSaved(ctx, time.Now().Add(c.options.Timeout)); err != nil {
		return Status{}, err
	}
	var best *Status
	var failures []error
	for status, err := range c.statuses(ctx, request) {
		switch {
		case err != nil:
			failures = append(failures, err)
		case !status.Paused && !status.isolated():
			return status, nil
		case best == nil || status.Checkpoint.Round > best.Checkpoint.Round || status.Checkpoint.Round == best.Checkpoint.Round && best.isolated():
			best = &status
		}
	}
	if (slices.ContainsFunc(failures, hopeless) || slices.ContainsFunc(failures, isFork)) && best == nil {
		return Status{}, errors.Join(failures...)
	}
	if best == nil {
		return Status{}, fmt.Errorf("no gateway answers; is the network running?\n%w", errors.Join(failures...))
	}
	return *best, nil
}

func (c *Client) statusOf(ctx context.Context, g *gateway, request *pb.StatusRequest) (Status, error) {
	ctx, cancel := context.WithTimeout(ctx, min(dialTimeout, c.timeoutShare()))
	defer cancel()
	at := c.contactNow()
	response, err := g.rpc.Status(ctx, request)
	if err != nil {
		return Status{}, fmt.Errorf("%s: %w", g.url, err)
	}
	r, err := c.verifyNewest(ctx, g, at, response.Latest.GetCheckpoint())
	if err == nil {
		err = c.noteRound(g, r)
	}
	if err != nil {
		return Status{}, err
	}
	// A gateway that has heard of no round since its start shows the genesis, which nobody can forge.
	if err := c.rounds.checkCurrent(r); err != nil && (!response.Paused || r.Round() != 0) {
		return Status{}, fmt.Errorf("%s: %w", g.url, &FinishedEpochError{r.checkpoint, err})
	}
	status := Status{Checkpoint: r.checkpoint, Gateway: printable(response.Gateway), Paused: response.Paused}
	archive := response.GetArchive()
	status.Archive = ArchiveStatus{printable(archive.GetState()), archive.GetRound(), printable(archive.GetDetail())}
	for _, span := range pb.DecodeCut(response.Cut) {
		status.Shards = append(status.Shards, span.Shard)
	}
	for _, f := range response.Forecasts {
		status.Forecasts = append(status.Forecasts, Forecast{f.Shard, f.MemoryDays, f.DiskDays})
	}
	for _, n := range response.Nodes {
		status.Nodes = append(status.Nodes, NodeStatus{printable(n.Name), printable(n.Role), n.Up, n.Ready, n.Leader, n.Round, printableUpTo(n.Detail, maxDetailBytes), printable(n.Version), printable(n.Site), n.Sequencer, n.QuorumStart})
	}
	status.takeDiagnosis(response)
	return status, nil
}
