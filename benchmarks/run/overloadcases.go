package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"time"
)

var (
	onStreams   = &carrier{name: "streams", share: 1}
	asCalls     = &carrier{name: "calls", flags: []string{"--call-share", "1"}, share: 0.3}
	inDatagrams = &carrier{name: "datagrams", flags: append([]string{"--phone-kept-keys", "0.2"}, byDatagram...), share: 0.2}
	fourShards  = &carrier{name: "streams to four shards", up: []string{"--shards", "4"}, share: 0.7}

	byDatagram = []string{"--phone-share", "1", "--phone-carrier", "datagram"}
	byPhone    = []string{"--phone-share", "1"} // which turn to HTTPS when datagrams draw nothing

	// These links carry far less than a core does, so it is they that are full.
	fewBytes          = &carrier{name: "phones on 20 Mbit/s", flags: byPhone, share: 0.04, narrow: narrowLink("rate", "20mbit")}
	fewPackets        = &carrier{name: "phones on 8,000 packets/s", flags: byPhone, share: 0.04, narrow: narrowLink("rate", "96mbit", "mpu", "1500")}
	streamsOnFewBytes = &carrier{name: "streams on 20 Mbit/s", share: 0.06, narrow: narrowLink("rate", "20mbit")}
)

var overloadCases = []overloadCase{
	{"slow-certification", onStreams, ridesOut(10, func(s *stage, to time.Time) error {
		return s.fault(s.nodes("aggregator"), "sequencer.slow", `{"duration": "3s"}`, to)
	})},
	{"failure-of-2s", onStreams, ridesOut(2, failCertification)},
	{"killed-leader", onStreams, killedLeader},
	{"surge-2x-streams", onStreams, surge(2, 90)},
	{"sale-streams", onStreams, surge(saleTimes, 90)},
	{"sale-calls", asCalls, surge(saleTimes, 90)},
	{"sale-datagrams", inDatagrams, surge(saleTimes, 90)},
	{"sale-10x-streams", onStreams, surge(10, 90)},
	{"outage-of-10s", onStreams, longFailure},
	{"outage-of-a-shard", fourShards, deadShard},
	{"flood-of-spends", onStreams, flood(func(c float64) []string { return []string{"--rate", fmt.Sprint(2 * c)} })},
	{"flood-of-forgeries", onStreams, flood(func(c float64) []string {
		return []string{"--rate", fmt.Sprint(2 * c / 9), "--hostile", "0.9", "--hostile-kinds", "forged", "--reads", "recent=0,unspent=0,old=0"}
	})},
	{"flood-of-lookups", onStreams, flood(func(c float64) []string {
		return []string{"--rate", "1", "--reads", fmt.Sprintf("old=%.0f/s", 4*c)}
	})},
	{"slow-seats", onStreams, slowSeats},
	{"link-bytes-streams", streamsOnFewBytes, surge(4, 80)},
	{"link-bytes-phones", fewBytes, surge(4, 80)},
	{"link-packets-phones", fewPackets, surge(4, 80)},
}

// The shares of the capacity that cases start from.
const busy, halfUsed = 0.8, 0.5

const (
	// The proofs of a trouble's first inFlight seconds are for spends from before.
	inFlight = 3
	// A shard that starts again is given restartSeconds to be ready.
	restartSeconds = 5
)

// saleTimes is how many times the peak an on-sale brings.
const saleTimes = 3.3

// fault sets a fault control on some nodes, until a time.
func (n *network) fault(nodes []string, control, body string, to time.Time) error {
	set := func(method string) error {
		for _, name := range nodes {
			if _, ok := n.askAdmin(name, method, "/faults/"+control, body); !ok {
				return fmt.Errorf("%s does not take %s: -keelstone must be built with -tags faults", name, control)
			}
		}
		return nil
	}
	err := set(http.MethodPut)
	time.Sleep(time.Until(to))
	return errors.Join(err, set(http.MethodDelete))
}

func failCertification(s *stage, to time.Time) error {
	return s.fault(s.nodes("aggregator"), "sequencer.fail", "{}", to)
}

// suffer is trouble, for a fault that needs no time to prepare.
func (s *stage) suffer(ctx context.Context, share float64, length int, fault func(*stage, time.Time) error) (*trial, error) {
	return s.trouble(ctx, share, length, func(from, to time.Time) error {
		if err := sleep(ctx, time.Until(from)); err != nil {
			return err
		}
		return fault(s, to)
	})
}

// ridesOut is for a fault that must cost no spend its place.
func ridesOut(length int, fault func(*stage, time.Time) error) func(context.Context, *stage) error {
	return func(ctx context.Context, s *stage) error {
		return s.losesNone(s.suffer(ctx, busy, length, fault))
	}
}

func (s *stage) losesNone(t *trial, err error) error {
	if err == nil {
		s.atMost("spends refused, expired or unknown", float64(t.Refused+t.Expired+t.Unknown), 0)
	}
	return err
}

func killedLeader(ctx context.Context, s *stage) error {
	return ridesOut(4, func(s *stage, to time.Time) error {
		leader, err := s.leader(ctx)
		if err != nil {
			return err
		}
		if err := errors.Join(s.kill(ctx, leader), sleep(ctx, time.Until(to))); err != nil {
			return err
		}
		_, err = s.revive(ctx, leader)
		return err
	})(ctx, s)
}

func slowSeats(ctx context.Context, s *stage) error {
	return s.losesNone(s.suffer(ctx, halfUsed, 10, func(s *stage, to time.Time) error {
		return s.fault(s.nodes("certifier")[:3], "disk.slow", `{"duration": "500ms"}`, to)
	}))
}

func longFailure(ctx context.Context, s *stage) error {
	const length = 10
	t, err := s.suffer(ctx, busy, length, failCertification)
	if err == nil {
		s.calm(t, length)
	}
	return err
}

// deadShard kills every replica of the last of four shards, which rounds can do without.
func deadShard(ctx context.Context, s *stage) error {
	const length, shard, riseMs = 20, 3, 200
	back := length
	t, err := s.suffer(ctx, halfUsed, length+restartSeconds, func(s *stage, to time.Time) error {
		replicas, from := s.nodes(fmt.Sprintf("aggregator-%d-", shard)), time.Now()
		for _, name := range replicas {
			if err := s.kill(ctx, name); err != nil {
				return err
			}
		}
		err := sleep(ctx, time.Until(to.Add(-seconds(restartSeconds))))
		for _, name := range replicas {
			_, failed := s.spawn("node", s.path(name))
			err = errors.Join(err, failed)
		}
		err = errors.Join(err, s.awaitReady(ctx))
		back = int(math.Ceil(time.Since(from).Seconds()))
		return err
	})
	if err != nil {
		return err
	}
	othersP99 := func(from, to int) (worst float64) {
		for _, f := range t.report.Window(from, to).Shards {
			if f.Number != shard {
				worst = max(worst, *cmp.Or(f.P99, new(math.Inf(1))))
			}
		}
		return worst
	}
	before := othersP99(1, leadIn-inFlight)
	s.atMost(fmt.Sprintf("the rise in ms of the other shards' p99, from %.0f,", before), othersP99(leadIn-inFlight, leadIn+length)-before, riseMs)
	fmt.Printf("  its replicas were ready %d s after they started\n", back-length)
	s.calm(t, min(back, length+restartSeconds))
	return nil
}

// surge offers a multiple of the capacity for -duration, of which a percentage must be certified all the while.
func surge(times, percent float64) func(context.Context, *stage) error {
	const (
		// Proofs come a round at a time, so a stretch of this many seconds may gain or lose a tenth by chance.
		stretch               = 10
		promptMs, mostUnknown = 250, 0.1
		// Memory is bounded if the second half of a surge adds little to the first half's peak.
		memoryGrowth = 1.25
	)
	return func(ctx context.Context, s *stage) error {
		length := max(int(s.duration.Seconds()), inFlight+stretch)
		s.retries = retrySeconds
		t, err := s.trouble(ctx, halfUsed, length, nil, "--burst", fmt.Sprintf("times=%v,at=%ds,for=%ds", times/halfUsed, leadIn, length))
		if err != nil {
			return err
		}
		least, atOnce := math.Inf(1), math.Inf(1)
		for from := leadIn + inFlight; from+stretch <= leadIn+length; from++ {
			p := t.report.Period(from, from+stretch)
			least, atOnce = min(least, float64(p.Proofs+p.RetryProofs)/stretch), min(atOnce, float64(p.Proofs)/stretch)
		}
		fmt.Printf("  without the spends that were refused first, the worst %d s had %.1f%% of C\n", stretch, 100*atOnce/s.capacity)
		s.atLeast(fmt.Sprintf("%% of C certified in the worst %d s", stretch), 100*least/s.capacity, percent)
		surged := t.report.Period(leadIn, leadIn+length)
		// A rival's wallet has the first spend of its state on record, so no refusal can be vouched for.
		s.atMost("% unknown, without rivals,", 100*float64(t.Unknown-t.Rivals.Unknown)/float64(surged.Offered), mostUnknown)
		early, peak := t.gatewayMiB(leadIn+length/2), t.gatewayMiB(math.MaxInt)
		s.atMost(fmt.Sprintf("the gateway's peak of %.0f MiB, over that of the first half,", peak), peak/early, memoryGrowth)
		if wait := surged.RefusalWait.P99; wait != nil && s.gatewayCores != "" && s.carrier.narrow == nil {
			s.atMost("refusals' p99 in ms", *wait, promptMs)
		} else {
			fmt.Printf("  refusals' p99 was %s ms\n", milliseconds(wait))
		}
		s.calm(t, length)
		return nil
	}
}

// flood has another caller send what bench does with these flags, given the capacity.
func flood(flags func(capacity float64) []string) func(context.Context, *stage) error {
	const length = 10
	return func(ctx context.Context, s *stage) error {
		sound, err := s.addToken(ctx, "sound")
		if err != nil {
			return err
		}
		flooder, err := s.addToken(ctx, "flooder")
		if err != nil {
			return err
		}
		return s.losesNone(s.trouble(ctx, halfUsed, length, func(from, _ time.Time) error {
			_, err := s.bench(ctx, 1, append(flags(s.capacity), "--token", flooder, "--connections", "100",
				"--start", from.Format(time.RFC3339Nano), "--duration", seconds(length).String())...)
			return err
		}, "--token", sound))
	}
}
