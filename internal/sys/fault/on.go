//go:build faults

package fault

import (
	"encoding/json"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// Enabled reports whether this binary has fault controls.
const Enabled = true

type setting struct {
	Times    int    `json:"times,omitempty"`    // how often it fires; 0 is until cleared
	Duration string `json:"duration,omitempty"` // for Delay
	Fired    int    `json:"fired"`
	delay    time.Duration
}

var (
	mu       sync.Mutex
	settings = map[string]*setting{}
	anySet   atomic.Bool
)

func fire(name string) (time.Duration, bool) {
	if !anySet.Load() {
		return 0, false
	}
	mu.Lock()
	defer mu.Unlock()
	s := settings[name]
	if s == nil || s.Times > 0 && s.Fired >= s.Times {
		return 0, false
	}
	s.Fired++
	return s.delay, true
}

// Point kills the process if the named fault is set.
func Point(name string) {
	if !Active(name) {
		return
	}
	slog.Warn("dying at a fault point", "point", name)
	if self, err := os.FindProcess(os.Getpid()); err == nil {
		_ = self.Kill()
	}
	select {}
}

// Active reports whether the named fault is set, and uses up one of its times.
func Active(name string) bool {
	_, ok := fire(name)
	return ok
}

// Delay returns the duration of the named fault, or zero if it is not set.
func Delay(name string) time.Duration {
	d, _ := fire(name)
	return d
}

// Handler serves the controls. GET /faults lists them, PUT /faults/NAME with an
// optional body {"times": 1, "duration": "3s"} sets one, and DELETE /faults/NAME
// clears it.
func Handler() http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /faults", func(w http.ResponseWriter, _ *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		_ = json.NewEncoder(w).Encode(settings)
	})
	mux.HandleFunc("PUT /faults/{name}", set)
	mux.HandleFunc("DELETE /faults/{name}", func(_ http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		delete(settings, r.PathValue("name"))
		anySet.Store(len(settings) > 0)
	})
	return mux
}

func set(w http.ResponseWriter, r *http.Request) {
	s := new(setting)
	var err error
	if r.ContentLength != 0 {
		err = json.NewDecoder(http.MaxBytesReader(w, r.Body, 1<<10)).Decode(s)
	}
	if err == nil && s.Duration != "" {
		s.delay, err = time.ParseDuration(s.Duration)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	mu.Lock()
	defer mu.Unlock()
	settings[r.PathValue("name")] = s
	anySet.Store(true)
}
