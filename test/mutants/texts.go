package main

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf16"

	"keelstone.example/keelstone/proof"
	"keelstone.example/keelstone/test/mutants/verdict"
)

// samples returns the vectors' network, and valid files of each kind on one line.
func samples(folder string) (network *proof.Network, texts []mutant) {
	for _, name := range []string{"files", "files_v2", "retired", "networks"} {
		var cases []struct {
			Name  string
			Valid bool
			File  json.RawMessage
		}
		check(json.Unmarshal(must(os.ReadFile(filepath.Join(folder, name+".json"))), &cases))
		for _, c := range cases {
			var text bytes.Buffer
			check(json.Compact(&text, c.File))
			sample := mutant{Name: c.Name, Kind: verdict.ProofFile, Input: text.Bytes()}
			if name == "networks" {
				sample.Kind = verdict.NetworkFile
				sample.Input = append([]byte(`{"ca":"x","generated":{"leaves":1,"seed":2},`), sample.Input[1:]...)
			}
			if c.Valid {
				texts = append(texts, sample)
			}
		}
	}
	return must(proof.LoadNetwork(filepath.Join(folder, "network.json"))), texts
}

// token matches a member's name, or a value that is not a list or an object.
var token = regexp.MustCompile(`"[^"]*":?|-?\d+`)

// What a name or a value may become. $ stands for what it was, without quotes.
var (
	nameChanges  = []string{`"x$":`, `"$":null,"x$":`, `"$":[],"x$":`, `"$":{},"x$":`, `"$":0,"$":`, `"$":null,"$":`, `"$":"","$":`, `"UPPER":`, `"UPPER":0,"$":`, `"ESCAPED":`, `"ESCAPED":null,"$":`, `"x":1.5e999,"$":`, `"x":1,"x":2,"$":`, `"__proto__":{},"$":`, `"x":"\ud800","$":`}
	valueChanges = []string{`null`, `true`, `false`, `0`, `-0`, `-1`, `1`, `256`, `""`, `[]`, `{}`, `$`, `"$"`, `["$"]`, `$.0`, `$e0`, `0$`, `9007199254740993`, `18446744073709551616`, `"0x$"`, `"0X$"`, `"0x0x$"`, `"UPPER"`, `"ESCAPED"`, `" $"`, `"$\n"`, `"$00"`, `"FLIPPED"`,
		`"+1s"`, `".5s"`, `"1.s"`, `"1us"`, `"1µs"`, `"0.1ns"`, `"1h1m"`, `"9999999h"`, `"1d"`}
)

func changeToken(m mutant, place []int, change string) mutant {
	old := strings.Trim(string(m.Input[place[0]:place[1]]), `":`)
	escaped, flipped := old, old
	if old != "" {
		escaped, flipped = fmt.Sprintf(`\u%04x`, old[0])+old[1:], old[:len(old)-1]+string(old[len(old)-1]^1)
	}
	text := strings.NewReplacer("$", old, "UPPER", strings.ToUpper(old), "ESCAPED", escaped, "FLIPPED", flipped).Replace(change)
	m.Name += fmt.Sprintf("; %s at byte %d becomes %s", memberAt(m.Input, place), place[0], change)
	m.Input = slices.Concat(m.Input[:place[0]], []byte(text), m.Input[place[1]:])
	return m
}

// memberAt says which name a token is, or follows.
func memberAt(text []byte, place []int) string {
	end := max(0, bytes.LastIndex(text[:place[1]], []byte(`":`)))
	name := text[bytes.LastIndexByte(text[:end], '"')+1 : end]
	if end+2 == place[1] {
		return "the name " + string(name)
	}
	return "the value of " + string(name)
}

func changesFor(m mutant, place []int) []string {
	if m.Input[place[1]-1] == ':' {
		return nameChanges
	}
	return valueChanges
}

// wholeChanges are the ways in which a file may be saved, or have a member added.
var wholeChanges = map[string]func(string) string{
	"a byte order mark":    func(s string) string { return "\ufeff" + s },
	"two byte order marks": func(s string) string { return "\ufeff\ufeff" + s },
	"UTF-16":               func(s string) string { return inUTF16(binary.LittleEndian, s) },
	"big-endian UTF-16":    func(s string) string { return inUTF16(binary.BigEndian, s) },
	"UTF-16 and two marks": func(s string) string { return inUTF16(binary.LittleEndian, "\ufeff"+s) },
	"UTF-16 and a byte":    func(s string) string { return inUTF16(binary.LittleEndian, s) + "\n" },
	"spaces around":        func(s string) string { return " \r\n\t" + s + "\r\n" },
	"a no-break space":     func(s string) string { return "\u00a0" + s },
	"text after":           func(s string) string { return s + "{}" },
	"in a list":            func(s string) string { return "[" + s + "]" },
	"a byte of Latin-1":    withMember("\"x\":\"\xe9\""),
	"deep nesting":         withMember(`"x":` + strings.Repeat("[", 10_000) + strings.Repeat("]", 10_000)),
	"a null in its path":   withMember(`"history_path":[null]`),
	"an empty path":        withMember(`"history_path":[]`),
	"a spare path":         withMember(`"history_path":["` + strings.Repeat("00", 32) + `"]`),
	"a null spend":         withMember(`"spend_v2":null`),
	"an empty spend":       withMember(`"spend_v2":""`),
	"an empty checkpoint":  withMember(`"checkpoint":""`),
}

func withMember(member string) func(string) string {
	return func(s string) string { return strings.Replace(s, "{", "{"+member+",", 1) }
}

func inUTF16(order binary.AppendByteOrder, text string) string {
	var encoded []byte
	for _, unit := range utf16.Encode([]rune("\ufeff" + text)) {
		encoded = order.AppendUint16(encoded, unit)
	}
	return string(encoded)
}

func changeWhole(m mutant, name string) mutant {
	m.Name, m.Input = m.Name+"; "+name, []byte(wholeChanges[name](string(m.Input)))
	return m
}

func textMutants(texts []mutant, rng *rand.Rand, count int) (all []mutant) {
	wholes := slices.Sorted(maps.Keys(wholeChanges))
	for _, m := range []mutant{texts[0], texts[len(texts)-1]} { // a proof file, and a network file
		for _, name := range wholes {
			all = append(all, changeWhole(m, name))
		}
		seen := map[string]bool{} // the values of a list are much alike, so one stands for all
		for _, place := range token.FindAllIndex(m.Input, -1) {
			member := memberAt(m.Input, place)
			if seen[member] {
				continue
			}
			seen[member] = true
			for _, change := range changesFor(m, place) {
				all = append(all, changeToken(m, place, change))
			}
		}
	}
	for range count {
		m := texts[rng.IntN(len(texts))]
		for range rng.IntN(3) {
			places := token.FindAllIndex(m.Input, -1)
			place := places[rng.IntN(len(places))]
			changes := changesFor(m, place)
			m = changeToken(m, place, changes[rng.IntN(len(changes))])
		}
		if rng.IntN(2) == 0 {
			m = changeWhole(m, wholes[rng.IntN(len(wholes))])
		} else if at := rng.IntN(2 * len(m.Input)); at < len(m.Input) {
			m.Name, m.Input = fmt.Sprintf("%s; a bit of byte %d", m.Name, at), slices.Clone(m.Input)
			m.Input[at] ^= 1 << rng.IntN(8)
		}
		all = append(all, m)
	}
	return all
}
