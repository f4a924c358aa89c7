package access

import (
	"cmp"
	"fmt"
	"slices"

	"keelstone.example/keelstone/proof"
)

// Maker is a wallet maker, whose server signs a token for each of its devices.
// Each gateway counts on its own, and from zero when it starts.
type Maker struct {
	Name string `json:"name"`
	// Keys may each sign its tokens. It has two while it changes from one to the other.
	Keys []proof.PublicKey `json:"keys"`
	// Rate, Burst and Quota are for all its devices together, as a Token's.
	Rate  float64 `json:"rate"`
	Burst int     `json:"burst"`
	Quota int     `json:"quota"`
	// The same for each device.
	DeviceRate  float64 `json:"device_rate"`
	DeviceBurst int     `json:"device_burst"`
	DeviceQuota int     `json:"device_quota"`
	// MaxLife is how far ahead, in seconds, its tokens may expire.
	MaxLife int `json:"max_life"`
	// Revoked are the devices that are refused whatever token they show.
	Revoked []string `json:"revoked"`
}

// The limits of a maker that is added without them.
const (
	DefaultMakerRate   = 10_000
	DefaultDeviceRate  = 2
	DefaultDeviceBurst = 100 // enough for the largest bundle
	DefaultDeviceQuota = 1000
	DefaultMaxLife     = secondsADay

	longestLife = 366 * secondsADay
)

// checkMakers is given the tokens' names, since both appear in the same metric.
func checkMakers(makers []Maker, names map[string]bool) error {
	keyIDs := map[string]bool{}
	for _, m := range makers {
		switch {
		case !tokenName.MatchString(m.Name):
			return fmt.Errorf("maker name %q must be 1 to 64 letters, digits or . _ @ -, starting with a letter or digit", m.Name)
		case names[m.Name]:
			return fmt.Errorf("there is already a maker or token named %s; choose another name", m.Name)
		case !validRate(m.Rate, m.Burst) || !validRate(m.DeviceRate, m.DeviceBurst) || min(m.Quota, m.DeviceQuota) < 0:
			return fmt.Errorf("maker %s needs rates above 0 and up to %g, bursts of at least 1, and no negative quota", m.Name, maxTokenRate)
		case m.MaxLife < 1 || m.MaxLife > longestLife:
			return fmt.Errorf("maker %s needs a max_life from a second to a year", m.Name)
		case len(m.Keys) == 0:
			return fmt.Errorf("maker %s needs a key", m.Name)
		}
		names[m.Name] = true
		for _, key := range m.Keys {
			if !key.Usable() {
				return fmt.Errorf("maker %s: %v is not a key that anyone can sign with", m.Name, key)
			}
			if keyIDs[KeyID(key)] {
				return fmt.Errorf("maker %s: a key that starts with %s is listed already", m.Name, KeyID(key))
			}
			keyIDs[KeyID(key)] = true
		}
	}
	return nil
}

// AddMaker adds a maker to a tokens file, which it creates if need be. A limit of
// zero gets its default. An open network stops being so.
func AddMaker(path string, m Maker) error {
	m.Rate, m.DeviceRate = cmp.Or(m.Rate, DefaultMakerRate), cmp.Or(m.DeviceRate, DefaultDeviceRate)
	m.Burst, m.DeviceBurst = cmp.Or(m.Burst, usualBurst(m.Rate)), cmp.Or(m.DeviceBurst, DefaultDeviceBurst)
	m.Quota, m.DeviceQuota = cmp.Or(m.Quota, usualQuota(m.Rate)), cmp.Or(m.DeviceQuota, DefaultDeviceQuota)
	m.MaxLife, m.Revoked = cmp.Or(m.MaxLife, DefaultMaxLife), []string{}
	return editPolicy(path, func(p *policy) error {
		p.Open, p.Makers = false, append(p.Makers, m)
		return nil
	})
}

// EditMaker changes a maker. A running gateway follows within a second or two, on open streams too.
func EditMaker(path, name string, edit func(*Maker)) error {
	return withMaker(path, name, func(p *policy, i int) { edit(&p.Makers[i]) })
}

// RemoveMaker ends all of a maker's tokens.
func RemoveMaker(path, name string) error {
	return withMaker(path, name, func(p *policy, i int) { p.Makers = slices.Delete(p.Makers, i, i+1) })
}

func withMaker(path, name string, edit func(p *policy, index int)) error {
	return editPolicy(path, func(p *policy) error {
		i := slices.IndexFunc(p.Makers, func(m Maker) bool { return m.Name == name })
		if i < 0 {
			return fmt.Errorf("%s has no maker named %q", path, name)
		}
		edit(p, i)
		return nil
	})
}

// ListMakers returns the makers in a file, and none if it does not exist.
func ListMakers(path string) ([]Maker, error) {
	p, err := loadPolicy(path)
	if err != nil {
		return nil, err
	}
	return p.Makers, nil
}
