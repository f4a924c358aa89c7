package gateway_test

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"keelstone.example/keelstone/internal/gateway"
	"keelstone.example/keelstone/internal/gateway/gatewaytest"
)

func reportedExpiry(t *testing.T) time.Time {
	families, err := prometheus.DefaultGatherer.Gather()
	for _, family := range families {
		if family.GetName() == "keelstone_gateway_certificate_expiry_seconds" {
			return time.Unix(int64(family.GetMetric()[0].GetGauge().GetValue()), 0)
		}
	}
	t.Fatal("no expiry is reported", err)
	return time.Time{}
}

// copyUnnoticed overwrites a file, and keeps its inode, its time and (by padding) its size.
func copyUnnoticed(t *testing.T, from, to string) {
	data, err := os.ReadFile(from)
	if err != nil {
		t.Fatal(err)
	}
	for len(data) < 2048 {
		data = append(data, '\n')
	}
	if err := os.WriteFile(to, data, 0o600); err != nil {
		t.Fatal(err)
	}
	if err := os.Chtimes(to, time.Unix(1, 0), time.Unix(1, 0)); err != nil {
		t.Fatal(err)
	}
}

func TestAGatewayKeepsAGoodCertificateAndReportsTheOneItServes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var config gateway.Config
		config.CertFile, config.KeyFile = certificatePaths(t.TempDir())
		issued, began := t.TempDir(), time.Now().Truncate(time.Second)
		install := func(life time.Duration, files ...string) {
			writeCertificateUntil(t, issued, began.Add(life))
			for _, file := range files {
				copyUnnoticed(t, filepath.Join(issued, filepath.Base(file)), file)
			}
		}
		install(10*time.Second, config.CertFile, config.KeyFile)
		n := gatewaytest.New(t, 1, 1)
		g := n.Start(0, config)
		expect := func(what string, wait, life time.Duration, ready bool) {
			t.Helper()
			time.Sleep(wait)
			n.Certify()
			synctest.Wait()
			if got := reportedExpiry(t).Sub(began); got != life || g.Ready() != ready {
				t.Fatalf("%s: it expires after %v, and ready is %v; want %v and %v", what, got, g.Ready(), life, ready)
			}
		}
		expect("at the start", 2*time.Second, 10*time.Second, true)
		install(20*time.Second, config.CertFile, config.KeyFile)
		expect("renewed", 2*time.Second, 20*time.Second, true)
		install(time.Hour, config.CertFile)
		expect("renewed without its key", 2*time.Second, 20*time.Second, true)
		install(-time.Minute, config.CertFile, config.KeyFile)
		expect("offered an expired one", 2*time.Second, 20*time.Second, true)
		install(20*time.Second, config.CertFile, config.KeyFile)
		expect("expired", 15*time.Second, 20*time.Second, false)
		install(time.Hour, config.CertFile, config.KeyFile)
		expect("renewed late", 2*time.Second, time.Hour, true)
	})
}
