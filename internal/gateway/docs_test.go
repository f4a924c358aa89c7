package gateway_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

var (
	// example is a shell block that runs curl, and the JSON block after it.
	example = regexp.MustCompile("(?s)```sh\n(curl .*?)```\n```json\n(.*?)```")
	// varies matches the values in an example that depend on the run.
	varies = regexp.MustCompile(`^(…|[0-9]+)$`)
)

func TestDocumentedCurlCalls(t *testing.T) {
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	page, err := os.ReadFile("../../docs/reference/api.md")
	examples := example.FindAllStringSubmatch(string(page), -1)
	if err != nil || len(examples) == 0 || len(examples) != strings.Count(string(page), "\ncurl ") {
		t.Fatalf("found %d examples, and each curl call must be one: %v", len(examples), err)
	}
	n, address := onSocket(t)
	spend := n.Spend("voucher", "bob")
	for _, match := range examples {
		shell := exec.CommandContext(t.Context(), "sh", "-c", match[1])
		shell.Env = []string{
			"PATH=" + os.Getenv("PATH"), "GATEWAY=http://" + address, "STATE_ID=" + spend.StateID().String(), "OWNER=" + spend.Owner().String(),
			"SOURCE=" + spend.Source().String(), "PAYLOAD=" + spend.Payload().String(), fmt.Sprintf("SIGNATURE=%x", spend.Signature()),
		}
		output, err := shell.Output()
		var got, want any
		if err != nil || json.Unmarshal(output, &got) != nil || json.Unmarshal([]byte(match[2]), &want) != nil || !shows(got, want) {
			t.Errorf("%s got %s, %v\nwant %s", match[1], output, err, match[2])
		}
	}
}

func TestCurlsDefaultContentTypeIsExplained(t *testing.T) {
	_, address := onSocket(t)
	response, err := http.PostForm("http://"+address+"/keelstone.v1.Gateway/Status", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if err != nil || response.StatusCode != http.StatusBadRequest || !strings.Contains(string(body), "application/json") {
		t.Fatalf("got %s, %s, %v", response.Status, body, err)
	}
}

// shows reports whether got has all that the shortened want has.
func shows(got, want any) bool {
	switch want := want.(type) {
	case map[string]any:
		fields, _ := got.(map[string]any)
		for name := range want {
			if !shows(fields[name], want[name]) {
				return false
			}
		}
		return true
	case []any:
		items, _ := got.([]any)
		return len(items) > 0 && shows(items[0], want[0])
	case string:
		text, _ := got.(string)
		return text == want || (text != "" && varies.MatchString(want))
	}
	return got == want
}
