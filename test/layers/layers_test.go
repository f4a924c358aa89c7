// Package layers tests that imports run one way.
package layers

import (
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"slices"
	"strings"
	"testing"
)

const module = "keelstone.example/keelstone/"

// layers lists the folders from the top down. A package may import those of its
// own folder and of later lines. The folders of one line know nothing of each other.
// A package belongs to the nearest folder that is listed.
var layers = [][]string{
	{"cmd"},
	{"internal/cli"},
	{"internal/node"},
	{"internal/ops"},
	{"internal/gateway", "internal/shard", "internal/certifier"},
	{"internal/gateway/calls", "internal/gateway/streams", "internal/gateway/datagramserver", "internal/gateway/reads", "internal/gateway/explorer"},
	{"internal/gateway/guard", "internal/gateway/intake", "internal/gateway/ancestry"},
	{"internal/gateway/conns"},
	{"internal/gateway/access"},
	{"internal/gateway/admission", "internal/gateway/turns"},
	{"internal/gateway/dispatch"},
	{"internal/gateway/fresh"},
	{"internal/gateway/netview"},
	{"internal/gateway/clock", "internal/gateway/fair", "internal/gateway/meters"},
	{"internal/sequencer", "internal/certifier/check"},
	{"internal/shard/admit", "internal/shard/archiver", "internal/shard/propose", "internal/shard/prove", "internal/shard/load", "internal/shard/backfill", "internal/shard/split"},
	{"internal/shard/answer", "internal/shard/cosign", "internal/shard/load/fetch"},
	{"internal/shard/ledger"},
	{"internal/shard/forecast"},
	{"internal/shard/flow", "internal/shard/meters"},
	{"internal/consensus"},
	{"internal/store", "internal/cluster"},
	{"mobile"},
	{"voucher"},
	{"client"},
	{"internal/datagram", "internal/client"},
	{"api"},
	{"internal/crypto", "proof"}, // see shareCrypto
	{"internal/sys"},
}

// shareCrypto reports an import between the public verifiers and the cryptography
// that servers share with them, such as the one insert routine. Those interleave.
func shareCrypto(a, b string) bool {
	return a == "proof" && b == "internal/crypto" || a == "internal/crypto" && b == "proof"
}

// place returns the nearest listed folder above a package, and its line. That is -1 if none is.
func place(pkg string) (folder string, line int) {
	for folder = pkg; folder != "."; folder = path.Dir(folder) {
		line = slices.IndexFunc(layers, func(folders []string) bool { return slices.Contains(folders, folder) })
		if line >= 0 {
			return folder, line
		}
	}
	return "", -1
}

// importsOf returns the module's own packages that a file imports, whatever its build tags.
func importsOf(t *testing.T, file string) (packages []string) {
	parsed, err := parser.ParseFile(token.NewFileSet(), "../../"+file, nil, parser.ImportsOnly)
	if err != nil {
		t.Fatal(err)
	}
	for _, spec := range parsed.Imports {
		if pkg, own := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module); own {
			packages = append(packages, pkg)
		}
	}
	return packages
}

// forTests reports whether a package only supports tests, as chaintest does.
func forTests(pkg string) bool { return strings.HasSuffix(pkg, "test") && path.Base(pkg) != "attest" }

func checkFile(t *testing.T, file string) {
	folder, line := place(path.Dir(file))
	if line < 0 {
		t.Errorf("%s is in no layer", file)
		return
	}
	for _, imported := range importsOf(t, file) {
		other, otherLine := place(imported)
		allowed := other == folder || otherLine > line || shareCrypto(folder, other)
		if !allowed || forTests(imported) {
			t.Errorf("%s imports %s, which is not below it", file, imported)
		}
	}
}

func TestImportsRunOneWay(t *testing.T) {
	for _, root := range []string{"api", "client", "cmd", "internal", "mobile", "proof", "voucher"} {
		err := fs.WalkDir(os.DirFS("../.."), root, func(file string, _ fs.DirEntry, err error) error {
			product := path.Ext(file) == ".go" && !strings.HasSuffix(file, "_test.go") && !forTests(path.Dir(file))
			if product {
				checkFile(t, file)
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
}

// The check of a signature is a variable, which a simulation wraps. The program must run the real one.
func TestNothingInTheProgramCanReplaceTheCheckOfASignature(t *testing.T) {
	list := exec.Command("go", "list", "-deps", "-f", `{{.ImportPath}} {{join .Imports " "}}`, module+"cmd/keelstone", module+"client")
	out, err := list.Output()
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(out)) {
		packages := strings.Fields(strings.ReplaceAll(line, module, ""))
		if pkg := packages[0]; slices.Contains(packages[1:], "internal/crypto/sigrule") && pkg != "proof" && pkg != "internal/crypto/sigcheck" {
			t.Errorf("%s is part of the program, and imports sigrule", pkg)
		}
	}
}
