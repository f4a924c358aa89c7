package voucher

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strings"
	"time"
)

const (
	accountHeader = "Keelstone-Account" // not in the URL, which proxies log
	maxRecordSize = MaxSize + 28        // with AES-GCM's nonce and tag
	maxListSize   = 448 << 20           // seven million names, so that an earlier release's full store opens and is packed
	storeTimeout  = 30 * time.Second
)

// HTTPStore is a Store on a server, such as the wallet maker's, which runs StoreHandler.
type HTTPStore struct {
	URL    string
	Token  string       // if set, it is sent as a bearer token
	Client *http.Client // the default gives each call 30 s
}

func (s HTTPStore) call(ctx context.Context, method, account, name string, body []byte, limit int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimSuffix(s.URL, "/")+"/"+name, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set(accountHeader, account)
	request.Header.Set("Cache-Control", "no-cache, no-store") // whatever the server says
	if s.Token != "" {
		request.Header.Set("Authorization", "Bearer "+s.Token)
	}
	client := *cmp.Or(s.Client, &http.Client{Timeout: storeTimeout})
	// A redirect would pass the account on, and may turn a PUT into a GET that succeeds.
	client.CheckRedirect = func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	// A wrong URL gives 404 or some page, which must pass neither for an empty wallet nor for a stored record.
	switch {
	case response.StatusCode == http.StatusNoContent:
		return nil, nil
	case response.StatusCode == http.StatusOK && method == http.MethodGet && response.Header.Get("Content-Type") == binaryType:
		return io.ReadAll(http.MaxBytesReader(nil, response.Body, limit))
	}
	return nil, fmt.Errorf("%s %s: the answer, with status %d, is not that of a working wallet store", method, request.URL.Redacted(), response.StatusCode)
}

const binaryType = "application/octet-stream"

// Put implements Store.
func (s HTTPStore) Put(ctx context.Context, account, name string, data []byte) error {
	_, err := s.call(ctx, http.MethodPut, account, name, data, 0)
	return err
}

// Get implements Store.
func (s HTTPStore) Get(ctx context.Context, account, name string) ([]byte, error) {
	return s.call(ctx, http.MethodGet, account, name, nil, maxRecordSize)
}

// List implements Store.
func (s HTTPStore) List(ctx context.Context, account string) ([]string, error) {
	lines, err := s.call(ctx, http.MethodGet, account, "", nil, maxListSize)
	return strings.Fields(string(lines)), err
}

// Delete implements Store.
func (s HTTPStore) Delete(ctx context.Context, account, name string) error {
	_, err := s.call(ctx, http.MethodDelete, account, name, nil, 0)
	return err
}

// StoreHandler serves a Store to HTTPStores, at the path "/". Anyone who reaches
// it can open an account, so put it behind your own TLS, sign-in and quotas.
func StoreHandler(store Store) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// All accounts share the URLs. And a proxy may keep a 204, which would hide a record that is stored later.
		w.Header().Set("Cache-Control", "no-store")
		ctx, account, name := r.Context(), r.Header.Get(accountHeader), strings.TrimPrefix(r.URL.Path, "/")
		listing := name == "" && r.Method == http.MethodGet
		if !isName(account) || !isName(name) && !listing {
			http.Error(w, "the account and the name must be 1 to 80 lower-case letters and digits", http.StatusBadRequest)
			return
		}
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxRecordSize))
		if err != nil {
			http.Error(w, "the record is too large, or was cut short", http.StatusRequestEntityTooLarge)
			return
		}
		var answer []byte
		switch {
		case listing:
			var names []string
			names, err = store.List(ctx, account)
			answer = []byte(strings.Join(names, "\n"))
		case r.Method == http.MethodGet:
			answer, err = store.Get(ctx, account, name)
		case r.Method == http.MethodPut:
			err = store.Put(ctx, account, name, body)
		case r.Method == http.MethodDelete:
			err = store.Delete(ctx, account, name)
		default:
			http.Error(w, "use GET, PUT or DELETE", http.StatusMethodNotAllowed)
			return
		}
		switch {
		case err != nil:
			slog.ErrorContext(ctx, "the wallet store failed", "error", err)
			http.Error(w, "the store failed", http.StatusInternalServerError)
		case answer == nil:
			w.WriteHeader(http.StatusNoContent)
		default:
			w.Header().Set("Content-Type", binaryType)
			_, _ = w.Write(answer) // the caller notices an answer that is cut short
		}
	})
}
