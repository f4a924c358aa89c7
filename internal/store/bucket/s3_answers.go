package bucket

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

// maxXML bounds a page of a listing, which has at most 1,000 names.
const maxXML = 8 << 20

var errNotS3 = errors.New("it is not S3's answer, so a proxy may have given it")

// s3Answers is a transport that fails a request if something other than S3 has answered it. The client
// would take a proxy's web page for an empty listing, an object or a finished write, and any 404 for a missing object.
type s3Answers struct {
	http.RoundTripper
	servedAt atomic.Pointer[time.Time]
}

// servedWithin reports whether the server has carried out any request so lately.
func (t *s3Answers) servedWithin(d time.Duration) bool {
	at := t.servedAt.Load()
	return at != nil && time.Since(*at) < d
}

func (t *s3Answers) RoundTrip(request *http.Request) (*http.Response, error) {
	answer, err := t.RoundTripper.RoundTrip(request)
	if err != nil || !tellsOfContents(answer.StatusCode) {
		return answer, err
	}
	if err := checkAnswer(request, answer); err != nil {
		answer.Body.Close()
		return nil, fmt.Errorf("%s: %w", answer.Status, err)
	}
	t.servedAt.Store(new(time.Now()))
	return answer, nil
}

// tellsOfContents reports whether a status says what the bucket holds. Any other is a failure, whoever gave it.
func tellsOfContents(status int) bool {
	return status < http.StatusMultipleChoices || status == http.StatusNotFound || status == http.StatusPreconditionFailed
}

func checkAnswer(request *http.Request, answer *http.Response) error {
	// Not every server gives a request's ID. One that does may really hold a page under an object's name.
	if strings.HasPrefix(answer.Header.Get("Content-Type"), "text/html") && answer.Header.Get("X-Amz-Request-Id") == "" {
		return errNotS3
	}
	switch query := request.URL.Query(); {
	case answer.StatusCode == http.StatusNotFound:
		return checkXML(answer, "Error", "")
	case query.Has("list-type"):
		return checkXML(answer, "ListBucketResult", query.Get("prefix"))
	case request.Method == http.MethodPut && answer.StatusCode == http.StatusOK && answer.Header.Get("ETag") == "":
		return errNotS3
	}
	return nil
}

// checkXML requires a whole document with the given root, and leaves it to be read again.
// A cache that ignores queries gives the listing of another prefix.
func checkXML(answer *http.Response, root, prefix string) error {
	body, err := io.ReadAll(io.LimitReader(answer.Body, maxXML))
	if err != nil {
		return err
	}
	answer.Body.Close()
	answer.Body = io.NopCloser(bytes.NewReader(body))
	document := struct {
		XMLName xml.Name
		Prefix  string
	}{Prefix: prefix}
	if xml.Unmarshal(body, &document) != nil || document.XMLName.Local != root {
		return errNotS3
	}
	if decoded, _ := url.QueryUnescape(document.Prefix); document.Prefix != prefix && decoded != prefix {
		return errNotS3
	}
	return nil
}
