package bucket

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"unicode/utf8"
)

func TestAnErrorPageInAnotherEncodingGivesAnErrorInUTF8(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "madeup")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "madeup")
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "<html>Ung\xfcltige Anfrage</html>", http.StatusBadRequest)
	}))
	defer proxy.Close()
	b, err := Open("s3://vouchers/archive?region=us-east-1&endpoint=" + proxy.URL)
	if err != nil {
		t.Fatal(err)
	}
	if _, err := b.Read(t.Context(), Label, 100); err == nil || !utf8.ValidString(err.Error()) {
		t.Errorf("the error is %q", err)
	}
}
