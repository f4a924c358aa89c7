// Phones plays a crowd that waits for turns and then spends, as docs/tasks/serve-a-crowd.md says.
// Its argument is a job in JSON. It prints a line of JSON for each phone.
package main

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"log"
	"os"
	"sync"
	"time"

	"keelstone.example/keelstone/client"
	"keelstone.example/keelstone/proof"
)

type job struct {
	Network           string
	Gateways          []string
	HTTPS             bool
	Phones, PerSecond int
	Patience          int // seconds
	Everyday          int // further payments a second, which ask for no turn
}

// A report's times are seconds since the crowd began.
type report struct {
	Everyday         bool
	Came, Turn, Done float64
	Told             [][2]float64 // when it was told of a wait, and how long that was
	Outcome          string
}

type crowd struct {
	job
	network *proof.Network
	began   time.Time
	out     *log.Logger
}

func (c *crowd) now() float64 { return time.Since(c.began).Seconds() }

func (c *crowd) pay(everyday bool) {
	r := report{Everyday: everyday, Told: [][2]float64{}, Outcome: "no turn"}
	options := client.Options{Token: os.Getenv("KEELSTONE_TOKEN"), Gateways: c.Gateways, NewSpends: true}
	options.OnWait = func(wait time.Duration) { r.Told = append(r.Told, [2]float64{c.now(), wait.Seconds()}) }
	if c.HTTPS {
		options.Calls = client.HTTPS
	}
	phone, err := client.New(c.network, options)
	check(err)
	defer phone.Close()
	if r.Came = c.now(); !everyday {
		patience, cancel := context.WithTimeout(context.Background(), time.Duration(c.Patience)*time.Second)
		defer cancel()
		err = phone.AwaitTurn(patience)
	}
	if r.Turn = c.now(); err == nil {
		_, key, err := ed25519.GenerateKey(nil)
		check(err)
		// The outcome says whether it failed.
		result, _ := phone.Spend(context.Background(), proof.SignSpend(c.network.ID, key, proof.Hash{1}, proof.Hash{2}))
		r.Outcome = result.Outcome.String()
	}
	r.Done = c.now()
	line, err := json.Marshal(r)
	check(err)
	c.out.Printf("%s", line)
}

func main() {
	c := crowd{out: log.New(os.Stdout, "", 0)}
	err := json.Unmarshal([]byte(os.Args[1]), &c.job)
	check(err)
	c.network, err = proof.LoadNetwork(c.Network)
	check(err)
	c.began = time.Now()

	var phones, others sync.WaitGroup
	gone := make(chan struct{})
	others.Go(func() {
		for c.Everyday > 0 {
			select {
			case <-gone:
				return
			case <-time.After(time.Second / time.Duration(c.Everyday)):
				others.Go(func() { c.pay(true) })
			}
		}
	})
	for i := range c.Phones {
		time.Sleep(time.Until(c.began.Add(time.Duration(i) * time.Second / time.Duration(c.PerSecond))))
		phones.Go(func() { c.pay(false) })
	}
	phones.Wait()
	close(gone)
	others.Wait()
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
