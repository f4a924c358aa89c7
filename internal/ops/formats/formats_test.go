package formats

import (
	"errors"
	"slices"
	"testing"

	"keelstone.example/keelstone/internal/sys/disk"
)

func TestDataRisesOnlyAsFarAsAskedAndAFailedMigrationRunsAgain(t *testing.T) {
	known, data, runs := table, disk.NewMem(), 0
	defer func() { table = known }()
	before, next := Newest(), Newest()+1
	failOnce := func(disk.FS) error {
		if runs++; runs == 1 {
			return errors.New("power cut")
		}
		return nil
	}
	table = append(slices.Clone(known), Format{Number: next, Migrations: []func(disk.FS) error{failOnce}})
	for i, step := range []struct {
		to, format, runs int
		fails            bool
	}{{before, before, 0, false}, {next, before, 1, true}, {next, next, 2, false}, {next, next, 2, false}, {before, next, 2, false}} {
		err := Raise(data, step.to)
		if format, _ := Of(data); (err != nil) != step.fails || format != step.format || runs != step.runs {
			t.Fatalf("step %d: format %d after %d runs (%v), want %+v", i, format, runs, err, step)
		}
	}
	table = known
	if Raise(data, before) == nil {
		t.Error("a program opened data of a later format")
	}
}

func TestUnmarkedDataGetsOneMarkAndNoNumberIsSkipped(t *testing.T) {
	for i, format := range table {
		if format.Number != i+1 || format.Number < Oldest() && format.Migrations != nil {
			t.Errorf("row %d is format %d, with %d migrations", i, format.Number, len(format.Migrations))
		}
	}
	data := disk.NewMem()
	err := Raise(data, Oldest())
	if names, _ := data.List("."); err != nil || !slices.Equal(names, []string{"format.8"}) {
		t.Errorf("the folder has %v (%v)", names, err)
	}
}
