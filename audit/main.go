// Audit checks Palisade's promises from the outside. It knows only the manual,
// the command line and package client. It builds a cluster of kernel hosts in
// namespaces of its own, which needs root, loads it, injures it, and checks what
// clients and VMs saw against its own model. journal/audit.md has the details.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"sync"
	"syscall"
	"time"
)

var (
	palisade = flag.String("palisade", "bin/palisade", "the program to audit")
	seed     = flag.Uint64("seed", rand.Uint64N(1e6), "fixes the order and targets of faults; an odd one has 3 controllers, an even one 5")
	duration = flag.Duration("duration", 8*time.Minute, "how long to start new faults; 8m is enough for one of each")
	faults   = flag.String("faults", "", "a regular expression: only the faults whose names match")
	recheck  = flag.String("check", "", "check this saved `record`, and run nothing")
)

type audit struct {
	cluster
	tenants []*tenant
	execLog *os.File
	work    sync.WaitGroup // requests that must finish before the check

	mu     sync.Mutex
	record record
	live   []*sockets // replaced or appended to, never overwritten
}

func (a *audit) note(f func(*record)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f(&a.record)
}

func (a *audit) answer(promise, what, want, got string) {
	a.note(func(r *record) { r.Answers = append(r.Answers, answer{promise, what, want, got}) })
}

func main() {
	flag.Parse()
	var err error
	switch {
	case flag.Arg(0) == "hand-over":
		err = handOver()
	case flag.Arg(0) == "run-away":
		err = runAway()
	case *recheck != "":
		err = judge(*recheck)
	case flag.Arg(0) == "confined" && os.Getpid() == 1:
		err = runAudit()
	case flag.NArg() == 0:
		err = confine()
	default:
		err = fmt.Errorf("unexpected argument %q", flag.Arg(0))
	}
	if err != nil {
		log.Fatal(err)
	}
}

// confine starts the audit again as the first process of new namespaces. So it
// cannot touch this machine's network, and nothing that it starts outlives it.
func confine() error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	unshare, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	args := []string{unshare, "--net", "--pid", "--fork", "--kill-child", "--mount-proc", self}
	return syscall.Exec(unshare, slices.Concat(args, os.Args[1:], []string{"confined"}), os.Environ())
}

func judge(path string) error {
	r, err := loadRecord(path)
	if err != nil {
		return err
	}
	if !check(r).print(os.Stdout) {
		return errors.New("FAILED")
	}
	return nil
}

func runAudit() error {
	only, err := regexp.Compile(*faults)
	if err != nil {
		return err
	}
	a := &audit{record: record{Format: recordFormat}}
	if a.palisade, err = filepath.Abs(*palisade); err != nil {
		return err
	}
	if a.dir, err = os.MkdirTemp("", "audit"); err != nil {
		return err
	}
	if a.execLog, err = os.Create(filepath.Join(a.dir, "exec.log")); err != nil {
		return err
	}
	log.Printf("seed %d; disks, logs and the record are in %s, and stay there if the audit fails", *seed, a.dir)
	err = a.run(only)
	path := filepath.Join(a.dir, "record")
	a.note(func(r *record) { err = errors.Join(err, r.save(path)) })
	if err = errors.Join(err, judge(path)); err != nil {
		return err
	}
	log.Print("PASSED")
	return errors.Join(each(a.controllers, (*machine).unmount), os.RemoveAll(a.dir))
}

func (a *audit) run(only *regexp.Regexp) error {
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	seeds := rand.New(rand.NewPCG(*seed, 0))
	fork := func() *rand.Rand { return rand.New(rand.NewPCG(seeds.Uint64(), 0)) }
	if err := a.build(ctx, 5-2*int(*seed%2)); err != nil {
		return err
	}
	for range tenantCount {
		if err := a.addTenant(ctx, fork()); err != nil {
			return err
		}
	}

	load, stop := context.WithCancel(ctx)
	start := func(f func(*rand.Rand)) {
		rng := fork()
		a.work.Go(func() { f(rng) })
	}
	for _, t := range a.tenants {
		start(func(rng *rand.Rand) { a.changePolicy(ctx, load, t, rng) })
		start(func(rng *rand.Rand) { a.churn(ctx, load, t, rng) })
	}
	for i := range a.controllers {
		start(func(rng *rand.Rand) { a.keepReading(load, i, rng) })
		start(func(rng *rand.Rand) { a.watchLeader(load, i, rng) })
	}
	start(func(rng *rand.Rand) { a.sendTraffic(load, rng) })
	sleep(ctx, healing) // for the first VMs
	err := a.inflictFaults(ctx, fork(), only, now()+*duration)
	stop()
	timer := time.AfterFunc(patience, giveUp)
	a.work.Wait()
	timer.Stop()
	time.Sleep(flight)
	if err != nil {
		return err
	}
	timer.Reset(2 * patience)
	return errors.Join(a.tryGuards(ctx), a.tryInfrastructure(ctx), a.tryLateRetries(ctx), a.tryLateAttempts(ctx), a.compareControllers(ctx), each(slices.Concat(a.hosts, a.controllers), (*machine).kill))
}
