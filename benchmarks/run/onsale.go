package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"net/url"
	"os"
	"time"

	"keelstone.example/keelstone/internal/ops/bench"
)

// The on-sale steps send a crowd of patient phones for -duration, at several times the capacity by datagram.
// Half have kept keys, and all keep a record. Terminals and everyday phones go on beside them.

const (
	// everydayShare of the capacity is paid for by those who do not wait, and lookedUp is their lookups'.
	everydayShare, lookedUp = 0.05, 0.27
)

// sale is one form of the on-sale.
type sale struct {
	name string
	// addresses is how many each gateway has, with a limit on each, or 0 for one with no limit.
	addresses int
	// percent of the capacity must be certified until the crowd has been served, within so many times its length.
	percent, lengths float64
}

func onSale(ctx context.Context, n *network) error { return sale{"on-sale", 0, 90, 4}.play(ctx, n) }

func onSaleNarrow(ctx context.Context, n *network) error {
	return sale{"on-sale-narrow", 2, 80, 4.5}.play(ctx, n)
}

func onSaleOneAddress(ctx context.Context, n *network) error {
	return sale{"on-sale-one-address", 1, 80, 4.5}.play(ctx, n)
}

func (c sale) play(ctx context.Context, n *network) error {
	missed := 0
	s := &stage{network: n, overloadCase: overloadCase{c.name, inDatagrams, c.perform}, missed: &missed}
	err := s.perform(ctx, map[*carrier]float64{})
	fmt.Printf("%d marks missed\n", missed)
	return err
}

func (c sale) perform(ctx context.Context, s *stage) (err error) {
	if c.addresses > 0 {
		restore, narrowErr := s.narrowAddresses(ctx, c.addresses > 1, s.packets*s.capacity)
		if narrowErr != nil {
			return narrowErr
		}
		defer func() { err = errors.Join(err, restore()) }()
	}
	var everyday figures
	length := time.Duration(s.crowd * float64(s.duration))
	crowd, err := s.offer(ctx, s.crowd*s.capacity, int(s.duration.Seconds()), func(loading context.Context, start time.Time) (err error) {
		if s.bySecond {
			go s.watchLine(loading, start)
		}
		everyday, err = s.bench(ctx, int(everydayShare*s.capacity), "--phone-share", "0.5", "--phone-carrier", "datagram", "--record",
			"--reads", fmt.Sprintf("recent=%.0f/s,unspent=%.0[1]f/s,old=0", lookedUp/2*s.capacity),
			"--start", start.Format(time.RFC3339Nano), "--duration", length.Round(time.Second).String())
		return err
	}, "--phone-patience", (2 * length).String(), "--phone-kept-keys", "0.5", "--record", "--reads", "recent=0,unspent=0,old=0")
	if err != nil {
		return err
	}
	after, err := s.bench(ctx, int(halfUsed*s.capacity), append(byDatagram, "--duration", seconds(aftermath).String())...)
	if err != nil {
		return err
	}
	if crowd.Phones == nil || crowd.Phones.Turns == nil || everyday.Phones == nil {
		return errors.New("no phone was given a turn")
	}
	c.judge(s, crowd, &everyday)
	s.calm(&trial{figures: after}, -leadIn)
	return nil
}

func (c sale) judge(s *stage, crowd *trial, everyday *figures) {
	phones, turns := crowd.Phones, crowd.Phones.Turns
	fmt.Printf("%s, %.1f C for %v with C at %.0f/s: %s; a gateway held %.0f MiB at most\n", s.name, s.crowd, s.duration, s.capacity, outcomes(phones.Counts), crowd.gatewayMiB(math.MaxInt))
	fmt.Printf("  for each phone, %.2f knocks and %.2f repeats; out of order by %s; %s; bench's send lag p99 %s ms\n",
		float64(phones.Repeats.Knocks)/float64(phones.Offered), phones.RepeatsPerRequest, percentiles(turns.OutOfOrder), crowd.cores, milliseconds(crowd.SendLag.P99))
	fmt.Printf("  terminals and everyday phones: %s; %s; lookups: %s\n", outcomes(everyday.Counts), percentiles(everyday.Waits), outcomes(everyday.Lookups.Counts))
	s.voidIfBehind(s.name, &crowd.figures)
	served := float64(phones.Certified + phones.Conflicts)
	s.atMost("phones that were not served", float64(phones.Offered)-served, 0)
	s.atMost("seconds until the last proof", turns.LastProof, c.lengths*s.duration.Seconds())
	s.atLeast("% of C certified until then", 100*(served/turns.LastProof+everyday.Rate)/s.capacity, c.percent)
	if c.addresses == 0 { // a knock that a full link drops is late
		s.atMost("p99 of the seconds by which a phone was out of order", orEndless(turns.OutOfOrder)/1000, s.duration.Seconds()/4)
		s.atMost("turns' p99 in ms", orEndless(turns.Told), 250)
	}
	s.atMost("terminals' and everyday phones' p99 in ms", orEndless(everyday.Waits), carriedMs)
}

func (n *network) watchLine(ctx context.Context, start time.Time) {
	for second := 0; sleep(ctx, time.Until(start.Add(seconds(second)))) == nil; second++ {
		page, _ := n.admin("gateway-0", "/metrics")
		value := func(name string) float64 { return numberAfter(page, "\nkeelstone_gateway_"+name+" ") }
		fmt.Printf("  %3d s: the line is %.0f s long, at %.0f/s; it admits %.0f/s, and %.0f are pending; so far %.0f knocks and %.0f Hellos refused\n", second, value("line_seconds"),
			value("line_pace"), value("admitted_rate"), value("pending_requests"), value(`datagrams_total{fate="knocked"}`), value(`datagrams_total{fate="busy"}`))
	}
}

func orEndless(w bench.Waits) float64 {
	if w.P99 == nil {
		return math.Inf(1)
	}
	return *w.P99
}

// narrowAddresses shares so many packets a second, each way, among the gateways' addresses.
// With rooms, each gateway gets a second address that carries as many, and network.json names it.
func (n *network) narrowAddresses(ctx context.Context, rooms bool, packets float64) (restore func() error, err error) {
	var links []link
	var relays []*relay
	closeRelays := func() {
		for _, r := range relays {
			r.close()
		}
	}
	public := *n.public
	public.WaitingRooms = map[string]string{}
	for _, gateway := range public.Gateways {
		address, err := url.Parse(gateway)
		if err != nil {
			return nil, err
		}
		links = append(links, link{ports: []string{address.Port()}})
		if !rooms {
			continue
		}
		r, err := newRelay(address.Host)
		if err != nil {
			closeRelays()
			return nil, err
		}
		relays, public.WaitingRooms[gateway] = append(relays, r), r.front.Address().String()
		links[len(links)-1].but = fmt.Sprint(r.back.Address().Port())
		links = append(links, link{ports: []string{fmt.Sprint(r.front.Address().Port())}})
	}
	// Every packet counts as 1,500 bytes, and a tenth of a second's may queue.
	each := packets / float64(len(public.Gateways))
	widen, err := shape(ctx, links, fmt.Sprintf("rate %.0fbit mpu 1500", each*1500*8), int(each/10))
	if err == nil {
		err = os.WriteFile(n.file(), public.Encode(), 0o600)
	}
	if err != nil {
		closeRelays()
		return nil, err
	}
	return func() error {
		closeRelays()
		return widen()
	}, nil
}
