package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"keelstone.example/keelstone/internal/cluster/config"
	"keelstone.example/keelstone/internal/sys/sockets"
)

// askWaitsEvery is how often `up` asks the nodes what they wait for. It reports only what
// a node says twice in a row, as every start after a full stop waits for a moment.
const askWaitsEvery = 2 * time.Second

// waits tells the user of `up` why nodes are held back, once for each reason.
type waits struct {
	dir  string
	next time.Time
	last map[string]string // by node
	told map[string]bool   // by reason
}

func newWaits(dir string) *waits {
	return &waits{dir: dir, next: time.Now().Add(askWaitsEvery), last: map[string]string{}, told: map[string]bool{}}
}

// news returns a line for each new reason, and for the command that it calls for.
func (w *waits) news(ctx context.Context, unready []string) (lines []string) {
	if time.Now().Before(w.next) {
		return nil
	}
	var reasons []string
	names := map[string][]string{}
	for _, name := range unready {
		reason := w.ask(ctx, name)
		if reason != "" && reason == w.last[name] && !w.told[reason] {
			if names[reason] == nil {
				reasons = append(reasons, reason)
			}
			names[reason] = append(names[reason], name)
		}
		w.last[name] = reason
	}
	w.next = time.Now().Add(askWaitsEvery)
	for _, reason := range reasons {
		w.told[reason] = true
		lines = append(lines, strings.Join(names[reason], ", ")+": "+reason)
		if strings.Contains(reason, "resume --last-state") {
			lines = append(lines, "only if that is so, run in another terminal: keelstone resume --last-state "+w.folders(names[reason]))
		}
	}
	return lines
}

// folders names every node of the same roles, since those that do not wait ignore the word.
func (w *waits) folders(names []string) string {
	var patterns []string
	for _, name := range names {
		role, _, _ := strings.Cut(name, "-")
		if pattern := filepath.Join(w.dir, role+"-*"); !slices.Contains(patterns, pattern) {
			patterns = append(patterns, pattern)
		}
	}
	return strings.Join(patterns, " ")
}

// ask returns what holds a node back, which its /readyz says after the first line. A node that does not answer says nothing.
func (w *waits) ask(ctx context.Context, name string) string {
	f, err := config.Load(filepath.Join(w.dir, name))
	if err != nil {
		return ""
	}
	ctx, cancel := context.WithTimeout(ctx, askWaitsEvery)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/readyz", f.AdminAddress()), nil)
	if err != nil {
		return ""
	}
	response, err := (&http.Transport{DialContext: sockets.Dialler(net.Dialer{}), DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return ""
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body)
	_, reason, _ := strings.Cut(string(body), "\n")
	return reason
}
