package exactjson_test

import (
	"fmt"
	"strings"
	"testing"

	"keelstone.example/keelstone/internal/sys/exactjson"
)

func TestAnEditedFileIsObeyedOrRefused(t *testing.T) {
	type holder struct {
		Quota   int      `json:"quota"`
		Revoked []string `json:"revoked"`
		Audit   bool     `json:"audit"`
		Note    string   `json:"note,omitzero"`
	}
	for members, want := range map[string]string{
		`"quota": 5, "revoked": ["a"]`:                             "<nil>",
		`"Quota": 5, "revoked": ["a"], "audit": true, "note": "x"`: "<nil>",
		`"quota": 5, "revoked": ["a"], "revoked": []`:              `line 2: "revoked" is given twice`,
		`"quota": 5, "revoked": ["a"], "REVOKED": []`:              `line 2: "REVOKED" is given twice`,
		`"quota": 5, "revoked": ["a"], "revo\u212aed": []`:         "is given twice", // the Kelvin sign
		`"revoked": ["a"]`:                                         "holders[0].quota is missing",
		`"quota": 5`:                                               "holders[0].revoked is missing",
		`"quota": null, "revoked": ["a"]`:                          "holders[0].quota is null",
		`"quota": 5, "revoked": [null]`:                            "holders[0].revoked[0] is null",
		`"quota": 5, "revoked": ["a"], "revokd": []`:               `unknown field "revokd"`,
		`"quota": 5, "revoked": ["a"],`:                            "line 2: invalid character",
		`"quota": 5, "revoked": ["a"]}]} {"x": [{`:                 "after top-level value",
	} {
		var file struct {
			Holders []holder `json:"holders"`
		}
		err := exactjson.Decode([]byte("{\"holders\":\n[{"+members+"}]}"), &file, "audit")
		if !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%s: got %v, want %s", members, err, want)
		}
		if err == nil && (file.Holders[0].Quota != 5 || len(file.Holders[0].Revoked) != 1) {
			t.Errorf("%s was read as %+v", members, file)
		}
	}
}
