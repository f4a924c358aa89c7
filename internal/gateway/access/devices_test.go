package access

import (
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"runtime"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	pb "keelstone.example/keelstone/api/keelstone/v1"
	"keelstone.example/keelstone/proof"
)

var makersKey, strangersKey = ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed([]byte(strings.Repeat("s", 32)))

var network = proof.Hash{0xab, 8: 1}

func publicOf(key ed25519.PrivateKey) proof.PublicKey { return proof.PublicKey(key[32:]) }

func gateWith(t testing.TB, m Maker) *Gate {
	path := filepath.Join(t.TempDir(), "tokens.json")
	m.Name, m.Keys = "acme", []proof.PublicKey{publicOf(makersKey)}
	addErr := AddMaker(path, m)
	g, err := New(path, network, 10*time.Second, 0, slog.New(slog.DiscardHandler))
	if addErr != nil || err != nil {
		t.Fatal(addErr, err)
	}
	return g
}

func mint(device any) string {
	return MintDeviceToken(makersKey, network, fmt.Sprint(device), time.Now().Add(time.Hour))
}

// spend makes one request with a token, and returns its refusal.
func (g *Gate) spend(token string) *pb.Failure {
	c, why := g.Identify(token, netip.Addr{})
	if why != nil {
		return why
	}
	return c.Admit(true)
}

// spendAll makes one request with each token at once, and counts the refusals.
func (g *Gate) spendAll(tokens []string) (refused int) {
	refusals := make([]*pb.Failure, len(tokens))
	var all sync.WaitGroup
	for i, token := range tokens {
		all.Go(func() { refusals[i] = g.spend(token) })
	}
	all.Wait()
	for _, why := range refusals {
		if why != nil {
			refused++
		}
	}
	return refused
}

func mintAll(first, count int) (tokens []string) {
	for i := range count {
		tokens = append(tokens, mint(first+i))
	}
	return tokens
}

func sign(key ed25519.PrivateKey, header, claims string) string {
	signed := tokenEncoding.EncodeToString([]byte(header)) + "." + tokenEncoding.EncodeToString([]byte(claims))
	return signed + "." + tokenEncoding.EncodeToString(ed25519.Sign(key, []byte(signed)))
}

func TestEachBadDeviceTokenIsToldWhy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, now := gateWith(t, Maker{}), time.Now().Unix()
		kid := KeyID(publicOf(makersKey))
		header := `{"typ":"JWT","kid":"` + kid + `","alg":"EdDSA"}`
		claims := func(life int64, more string) string {
			return fmt.Sprintf(`{"aud":"ab00000000000000","sub":"phone","exp":%d%s}`, now+life, more)
		}
		changed := func(from, to string) string {
			return sign(makersKey, header, strings.Replace(claims(600, ""), from, to, 1))
		}
		good := sign(makersKey, header, claims(600, ""))
		cases := map[string]*pb.Failure{
			good:                                     nil,
			sign(makersKey, header, claims(-30, "")): nil,
			changed(`"ab00000000000000"`, `["other","ab00000000000000"]`): nil,
			changed(`"ab`, `"ac`):                foreignDeviceToken,
			changed(`"aud"`, `"AUD"`):            foreignDeviceToken,
			changed(`"sub"`, `"Sub"`):            badSubject,
			changed(`"phone"`, `7`):              badSubject,
			changed(`}`, `}{`):                   malformedDeviceToken,
			changed(`}`, `,"s\u0075b":"other"}`): malformedDeviceToken,
			changed(`}`, `,"SUB":"","Exp":1}`):   nil,
			sign(makersKey, header, claims(600, `,"iss":"`+strings.Repeat("x", 300)+`"`)):    nil,
			sign(strangersKey, header, claims(600, `,"iss":"`+strings.Repeat("x", 300)+`"`)): forgedDeviceToken,
			sign(strangersKey, header, claims(600, "")):                                      forgedDeviceToken,
			MintDeviceToken(strangersKey, network, "phone", time.Now().Add(time.Hour)):       unknownMaker,
			sign(makersKey, header, claims(-61, "")):                                         expiredDeviceToken,
			sign(makersKey, header, claims(2*secondsADay, "")):                               earlyDeviceToken,
			sign(makersKey, header, claims(600, fmt.Sprint(`,"nbf":`, now+300))):             earlyDeviceToken,
			sign(makersKey, header, claims(600, `,"iss":"`+strings.Repeat("x", 900)+`"`)):    malformedDeviceToken,
			sign(makersKey, header, `{"sub":"phone"}`):                                       badExpiry,
			sign(makersKey, header, `{"sub":"phone","exp":1e300}`):                           badExpiry,
			sign(makersKey, `{"kid":"`+kid+`","alg":"none"}`, claims(600, "")):               badAlgorithm,
			sign(makersKey, `{"kid":"`+kid+`","alg":"EdDSA","crit":["x"]}`, claims(600, "")): badKeyID,
			sign(makersKey, header, claims(600, `,"nbf":null`)):                              badStart,
			good[:len(good)-4]: malformedDeviceToken,
		}
		for range 2 { // first in one batch, and then with the device known
			var all sync.WaitGroup
			for token, want := range cases {
				all.Go(func() {
					if c, got := g.Identify(token, netip.Addr{}); got != want || c.Anonymous() != (want != nil) {
						t.Errorf("%s: got %v, want %v", token, got, want)
					}
				})
			}
			all.Wait()
		}

		var visitors []Visitor
		for token := range cases {
			visitors = append(visitors, Visitor{Token: token})
		}
		gateWith(t, Maker{}).IdentifyAll(visitors)
		for _, v := range visitors {
			if want := cases[v.Token]; v.Refusal != want || v.Caller.Anonymous() != (want != nil) {
				t.Errorf("%s, with the rest: got %v, want %v", v.Token, v.Refusal, want)
			}
		}
	})
}

func TestATokenIsCheckedOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, token := gateWith(t, Maker{}), mint("phone")
		g.spend(token)
		began := time.Now()
		if why := g.spend(token); why != nil || time.Since(began) > 0 {
			t.Fatalf("got %v after %v", why, time.Since(began))
		}
	})
}

func count(c prometheus.Counter) float64 {
	var m dto.Metric
	_ = c.Write(&m)
	return m.Counter.GetValue()
}

func TestAnAbusiveDeviceIsRememberedAmongManyAndCostsThemNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gateWith(t, Maker{Rate: 1, Burst: 3*deviceRows*devicesInRow + 20, Quota: 1e9, DeviceRate: 0.001, DeviceBurst: 20})
		limited := limitedTotal.WithLabelValues("acme", "device_rate")
		before := count(limited)
		for range 500 {
			g.spend(mint("abuser"))
		}
		var heap [2]runtime.MemStats
		// The process keeps 2 MiB for each batch of signatures that was ever checked at the same time as
		// the others, and how many were is chance. So the lap that is measured sends one batch at a time.
		for lap, atOnce := range []int{4096, 4096, maxBatch} {
			for first := 0; first < deviceRows*devicesInRow; first += atOnce {
				if refused := g.spendAll(mintAll(lap<<20+first, atOnce)); refused > 0 {
					t.Fatalf("%d honest devices were refused", refused)
				}
			}
			runtime.GC()
			runtime.ReadMemStats(&heap[lap/2])
		}
		if why := g.spend(mint("abuser")); why != OverRate || count(limited)-before != 481 {
			t.Errorf("the abuser got %v, and was counted %v times", why, count(limited)-before)
		}
		if heap[1].HeapAlloc > heap[0].HeapAlloc+4<<20 {
			t.Errorf("the heap grew from %d to %d", heap[0].HeapAlloc, heap[1].HeapAlloc)
		}
	})
}

func TestEachLimitHoldsAndIsNamed(t *testing.T) {
	for limit, m := range map[string]Maker{
		"rate": {Rate: 1, Burst: 5}, "quota": {Quota: 5}, "device_rate": {DeviceBurst: 5}, "device_quota": {DeviceQuota: 5},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, tokens := gateWith(t, m), mintAll(0, 8)
			for i := range tokens {
				if strings.HasPrefix(limit, "device") { // a new token is the same device
					tokens[i] = MintDeviceToken(makersKey, network, "phone", time.Now().Add(time.Duration(i)*time.Minute))
				}
			}
			before := count(limitedTotal.WithLabelValues("acme", limit))
			refused := g.spendAll(tokens)
			if counted := count(limitedTotal.WithLabelValues("acme", limit)) - before; refused != 3 || counted != 3 {
				t.Errorf("%s: %d of 8 were refused, and %v counted", limit, refused, counted)
			}
		})
	}
}

func TestAnOpenStreamLosesItsDeviceWithItsToken(t *testing.T) {
	for want, end := range map[*pb.Failure]func(path string) error{
		revokedDevice: func(path string) error {
			return EditMaker(path, "acme", func(m *Maker) { m.Revoked = []string{"phone"} })
		},
		unknownMaker: func(path string) error { return RemoveMaker(path, "acme") },
		expiredDeviceToken: func(string) error {
			time.Sleep(2 * time.Hour)
			return nil
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			g, token := gateWith(t, Maker{}), mint("phone")
			stream := g.open(token)
			if stream.spend() != nil || end(g.file.path) != nil || g.Reload() != nil {
				t.Fatal("it was not admitted, or the change failed")
			}
			if open, anew := stream.spend(), g.spend(token); open != want || anew != want {
				t.Errorf("got %v and %v, want %v", open, anew, want)
			}
		})
	}
}

func TestAMakerCannotFillASmallMachine(t *testing.T) {
	g, err := New(gateWith(t, Maker{Rate: 1e6, DeviceRate: 1e6}).file.path, network, 10*time.Second, 1<<30, slog.Default())
	c, _ := g.Identify(mint("phone"), netip.Addr{})
	if err != nil || !c.Memory.Take(384<<20) || c.Memory.Take(1) || g.Memory.Used() != 0.75 {
		t.Fatalf("%v of the budget is used: %v", g.Memory.Used(), err)
	}
}

func FuzzDeviceToken(f *testing.F) {
	good := mint("phone")
	f.Add(good)
	f.Add(good[:40] + "..")
	g := gateWith(f, Maker{})
	f.Fuzz(func(t *testing.T, text string) {
		if c, _ := g.Identify(text, netip.Addr{}); c.Device() {
			token, _ := parseDeviceToken(text)
			if !ed25519.Verify(makersKey.Public().(ed25519.PublicKey), token.signed, token.signature[:]) || c.device.id != "phone" {
				t.Fatalf("%q was admitted", text)
			}
		}
	})
}

func FuzzPolicy(f *testing.F) {
	p := gateWith(f, Maker{}).policy
	p.Tokens = []Token{{Name: "shop", Hash: proof.Hash{1}, Rate: 1, Burst: 1}}
	seed, _ := json.Marshal(p)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := parsePolicy(data)
		if err != nil {
			return
		}
		written, _ := json.Marshal(p)
		if again, err := parsePolicy(written); err != nil || !reflect.DeepEqual(p, again) {
			t.Fatalf("%+v came back as %+v, %v", p, again, err)
		}
	})
}

// BenchmarkNewDevice reports the processor time for a device never seen, in batches of a size.
func BenchmarkNewDevice(b *testing.B) {
	tokens := mintAll(0, 1<<17)
	for _, size := range []int{1, 16, 64, maxBatch} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			g := gateWith(b, Maker{Rate: maxTokenRate})
			began, done := processorTime(), 0
			for ; b.Loop(); done += size {
				g.spendAll(tokens[done%len(tokens):][:size])
			}
			b.ReportMetric(float64((processorTime()-began).Microseconds())/float64(done), "µs/device")
		})
	}
}

// BenchmarkIdentifyAll is the same for datagrams, which come in batches of about this size at the peak.
func BenchmarkIdentifyAll(b *testing.B) {
	const size = 64
	tokens, g := mintAll(0, 1<<17), gateWith(b, Maker{Rate: maxTokenRate})
	visitors := make([]Visitor, size)
	done := 0
	for ; b.Loop(); done += size {
		for i := range visitors {
			visitors[i] = Visitor{Token: tokens[(done+i)%len(tokens)]}
		}
		g.IdentifyAll(visitors)
	}
	b.ReportMetric(b.Elapsed().Seconds()*1e6/float64(done), "µs/device")
}

func processorTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func TestANewTokenRevivesNoStreamAndRefillsNoLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := gateWith(t, Maker{DeviceQuota: 2})
		thief := g.open(mint("phone"))
		changeKey := func(m *Maker) { m.Keys = []proof.PublicKey{publicOf(strangersKey)} }
		if thief.spend() != nil || EditMaker(g.file.path, "acme", changeKey) != nil || g.Reload() != nil {
			t.Fatal("it was not admitted, or the change failed")
		}
		renewed := MintDeviceToken(strangersKey, network, "phone", time.Now().Add(time.Hour))
		if second, third := g.spend(renewed), g.spend(renewed); second != nil || third != overQuota {
			t.Errorf("with a quota of two, the second and third spends got %v and %v", second, third)
		}
		if why := thief.spend(); why != unknownMaker {
			t.Errorf("the stream of the old key's token got %v", why)
		}
	})
}

func TestIdleStreamsLeaveRoomForCalls(t *testing.T) {
	for name, c := range map[string]struct {
		token          func(i int) string
		memory         int64
		atLeastStreams int
	}{
		"devices":            {func(i int) string { return mint(i) }, 0, 2000},
		"on a small machine": {func(i int) string { return mint(i) }, 256 << 20, 200},
		"with no token":      {func(int) string { return "" }, 0, 1000},
	} {
		g, err := New(gateWith(t, Maker{Rate: 100}).file.path, network, 10*time.Second, c.memory, slog.Default())
		if err != nil {
			t.Fatal(err)
		}
		caller := func(i int) *Caller {
			v := []Visitor{{Token: c.token(i), Address: netip.AddrFrom4([4]byte{10, 0, byte(i >> 8), byte(i)})}}
			g.IdentifyAll(v)
			return v[0].Caller
		}
		streams := 0
		for i := range 2000 {
			if from := caller(i); !from.Memory.Take(CallCost + MessageCost) {
				break
			} else if !g.OpenStream(from) {
				from.Memory.Refund(CallCost + MessageCost)
				continue
			}
			streams++
		}
		for i := range 200 {
			if !caller(2000 + i).Memory.Take(CallCost) {
				t.Fatalf("%s: beside %d streams there is room for only %d calls", name, streams, i)
			}
		}
		if streams < c.atLeastStreams {
			t.Errorf("%s: only %d streams opened", name, streams)
		}
	}
}

// The file may hold a revocation.
func TestAGatewayThatCannotReadItsTokensHonoursNone(t *testing.T) {
	g := gateWith(t, Maker{})
	if os.Remove(g.file.path) != nil || os.Mkdir(g.file.path, 0o700) != nil || g.Reload() == nil || g.spend(mint("phone")) == nil {
		t.Fatal("the old tokens still spend")
	}
}
