package kept

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"keelstone.example/keelstone/internal/cluster/simloop"
	"keelstone.example/keelstone/internal/cluster/wire"
	"keelstone.example/keelstone/internal/sys/disk"
)

// sampleFiles gives each kind of file as three parts that can be lost alone.
func sampleFiles() map[string][][]byte {
	files := map[string][][]byte{}
	for i := range 3 {
		payload := bytes.Repeat([]byte{byte(i + 1)}, 30)
		step := disk.AppendRecord(disk.AppendRecord(nil, wire.Pack(headVersion, head{Size: len(payload)})), payload)
		files[Dir+"/63.rounds.1"] = append(files[Dir+"/63.rounds.1"], disk.AppendRecord(nil, payload))
		files[Dir+"/7.shard-0.1"] = append(files[Dir+"/7.shard-0.1"], step)
	}
	return files
}

func put(t *testing.T, files disk.FS, name string, data []byte) {
	t.Helper()
	if err := makeDir(files); err != nil {
		t.Fatal(err)
	}
	if err := write(files, name, 0, data); err != nil {
		t.Fatal(err)
	}
}

func damaged(files disk.FS) (found bool) {
	Inspect(files, func(string, error) { found = true })
	return found
}

func TestEveryFlippedBitIsReportedAndNoEndThatIsCutShort(t *testing.T) {
	for name, parts := range sampleFiles() {
		whole := slices.Concat(parts...)
		for bit := range 8 * len(whole) {
			files, data := disk.NewMem(), slices.Clone(whole)
			data[bit/8] ^= 1 << (bit % 8)
			if put(t, files, name, data); !damaged(files) {
				t.Fatalf("%s passes with bit %d flipped", name, bit)
			}
			if !bytes.Equal(salvage(data, name != Dir+"/63.rounds.1"), whole) {
				t.Fatalf("bit %d of %s is not mended", bit, name)
			}
		}
		for size := range len(whole) {
			files := disk.NewMem()
			if put(t, files, name, whole[:size]); damaged(files) {
				t.Fatalf("%s is called damaged when it is cut to %d bytes", name, size)
			}
		}
	}
}

func TestAStartMendsWhatIsKept(t *testing.T) {
	for name, parts := range sampleFiles() {
		whole := slices.Concat(parts...)
		flipped := slices.Clone(whole)
		flipped[20] ^= 1
		for how, c := range map[string]struct{ found, want []byte }{
			"a flipped bit":      {flipped, whole},
			"zeros at the end":   {slices.Concat(whole, make([]byte, 100)), whole},
			"a ruined record":    {slices.Concat(bytes.Repeat([]byte{7}, len(parts[0])), parts[1], parts[2]), slices.Concat(parts[1:]...)},
			"zeros in the midst": {slices.Concat(parts[0], make([]byte, len(parts[1])), parts[2]), slices.Concat(parts[0], parts[2])},
		} {
			w := simloop.New(1, simloop.Options{Shards: 1})
			env := w.AddStub("certifier-0", nil).Env
			put(t, env.FS, name, c.found)
			_, errRounds := OpenRounds(env)
			_, errSlices := OpenSlices(env, nothingStashed)
			w.Run(time.Second)
			if got, err := readWhole(env.FS, name); !bytes.Equal(got, c.want) || damaged(env.FS) {
				t.Errorf("%s with %s is not mended: %v, %v, %v", name, how, errRounds, errSlices, err)
			}
		}
	}
}
