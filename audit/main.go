// Audit checks Palisade's promises from the outside. It knows only the manual,
// the command line and package client. It builds a cluster of kernel hosts in
// namespaces of its own, which needs root, loads it, injures it, and checks what
// clients and VMs saw against its own model. docs/contributing/audit.md has the details.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"net"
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
	palisade   = flag.String("palisade", "bin/palisade", "the program to audit")
	seed       = flag.Uint64("seed", rand.Uint64N(1e6), "fixes the order and targets of faults; an odd one has 3 controllers, an even one 5")
	duration   = flag.Duration("duration", 0, "how long to start new faults; by default each comes once, and --listen lasts 8 minutes")
	faults     = flag.String("faults", "", "a regular expression: only the pairs, named as in leader-paused+host-cut, that match")
	guestImage = flag.String("guests", "", "audit disks, moves and snapshots instead, on QEMU hosts, with the test guest in this `file`")
	untimed    = flag.Bool("untimed", false, "with --guests, judge nothing that a busy machine could break")
	recheck    = flag.String("check", "", "check this saved `record`, and run nothing")
	told       = flag.String("with", "", "with --check, a JSON `file` that lists the faults which someone else caused")
	listen     = flag.String("listen", "", "build and injure nothing: load the cluster of $PALISADE_CONFIG, whose hosts' helpers call at this `IP:PORT`")
	saveTo     = flag.String("record", "", "keep the record in this `file`, even if the audit passes; with --listen, the default is audit.record")

	driver   = flag.String("driver", "", "for `audit helper`, the audit's --listen")
	hostName = flag.String("name", "", "for a helper, its host's name")
	hostDir  = flag.String("dir", "/var/lib/palisade/host", "for a helper, its host's folder")
)

type audit struct {
	cluster
	tenants []*tenant
	work    sync.WaitGroup // requests that must finish before the check

	mu          sync.Mutex
	record      record
	live        []*sockets       // replaced or appended to, never overwritten
	links       map[string]*link // by host
	handles     []*sockets
	queries     []chan resolution   // by tag
	untaggedAt  map[string]int      // arrivals, by VM
	orders      map[string]mischief // by real guest
	fills       int                 // how often stores have been filled
	lastRefusal string              // why a helper last failed to enter a VM
}

func (a *audit) note(f func(*record)) {
	a.mu.Lock()
	defer a.mu.Unlock()
	f(&a.record)
}

func (a *audit) answer(promise, what, want, got string) {
	a.note(func(r *record) { r.Answers = append(r.Answers, answer{promise, what, want, got}) })
}

// succeeds records the end of some work that no fault excuses from finishing.
func (a *audit) succeeds(what string, err error) { a.answer(recovers, what, "<nil>", fmt.Sprint(err)) }

func main() {
	flag.Parse()
	if *untimed {
		patience = guestPatience
	}
	var err error
	switch {
	case flag.Arg(0) == "hand-over":
		err = handOver()
	case flag.Arg(0) == "run-away":
		err = runAway()
	case flag.Arg(0) == "helper":
		err = help()
	case *recheck != "":
		err = judge(*recheck)
	case *listen != "":
		err = observe()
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
	if *told != "" {
		if err := r.readFaults(*told); err != nil {
			return err
		}
	}
	if !check(r).print(os.Stdout) {
		return errors.New("FAILED")
	}
	return nil
}

func newAudit() *audit {
	return &audit{record: record{Format: recordFormat, Began: began}, links: map[string]*link{}, untaggedAt: map[string]int{}, orders: map[string]mischief{}}
}

// observe loads a cluster on other machines, and leaves the record to be judged with the list of its faults.
func observe() error {
	ctx := context.Background()
	a := newAudit()
	path := cmp.Or(*saveTo, "audit.record")
	a.record.Outside, a.dir = true, filepath.Dir(path)
	if err := errors.Join(a.record.save(path), a.adopt(ctx)); err != nil {
		return err
	}
	err := a.run(func(ctx context.Context, _ *rand.Rand) error {
		period := cmp.Or(*duration, 8*time.Minute)
		log.Printf("cause your faults now, and have them undone within %v", period)
		sleep(ctx, period)
		return errors.Join(a.awaitHealth(ctx), wait(healing), a.runaway(ctx))
	}, a.tryLateRetries)
	a.note(func(r *record) { err = errors.Join(err, r.save(path)) })
	log.Printf("judge it by: audit --check %s --with FAULTS.json", path)
	return err
}

func runAudit() error {
	only, err := regexp.Compile(*faults)
	if err != nil {
		return err
	}
	a := newAudit()
	if a.palisade, err = filepath.Abs(*palisade); err != nil {
		return err
	}
	if a.dir, err = os.MkdirTemp(cmp.Or(os.Getenv("TMPDIR"), "/var/tmp"), "audit"); err != nil {
		return err
	}
	log.Printf("seed %d; disks, logs and the record are in %s, and stay there if the audit fails", *seed, a.dir)
	err = a.buildAndInjure(only)
	path := cmp.Or(*saveTo, filepath.Join(a.dir, "record"))
	a.note(func(r *record) { err = errors.Join(err, r.save(path)) })
	if err = errors.Join(err, judge(path)); err != nil {
		return err
	}
	log.Print("PASSED")
	// Guests outlive their agents, and would go on writing to the folder.
	return errors.Join(each(a.hosts, (*machine).powerOff), each(slices.Concat(a.controllers, a.hosts), (*machine).unmount), os.RemoveAll(a.dir))
}

func (a *audit) buildAndInjure(only *regexp.Regexp) error {
	if err := startRouter(); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", router+":0")
	if err != nil {
		return err
	}
	go serveEach(listener, a.serveHelper)
	if err := a.build(context.Background(), 5-2*int(*seed%2), listener.Addr()); err != nil {
		return err
	}
	// These are the disks that faults roll back to. Taking them pauses each machine, so it is done before any load.
	if err := errors.Join(each(slices.Concat(a.controllers, a.hosts), (*machine).snapshot), a.awaitHealth(context.Background())); err != nil {
		return err
	}
	a.record.Zones = map[string]string{}
	for _, m := range a.hosts {
		a.record.Hosts, a.record.Zones[m.name] = append(a.record.Hosts, m.name), m.zone
	}
	injure := func(ctx context.Context, rng *rand.Rand) error {
		return a.inflictFaults(ctx, rng, only, *duration)
	}
	if *guestImage != "" {
		err = a.runGuests(injure)
	} else {
		err = a.run(injure, a.tryInfrastructure, a.tryLateRetries, a.tryLateAttempts)
	}
	for _, m := range slices.Concat(a.hosts, a.controllers) {
		err = errors.Join(err, m.kill())
	}
	return err
}

// forker gives each goroutine a random source of its own, which follows from the seed.
func forker() func() *rand.Rand {
	seeds := rand.New(rand.NewPCG(*seed, 0))
	return func() *rand.Rand { return rand.New(rand.NewPCG(seeds.Uint64(), 0)) }
}

// run keeps up the load while the cluster is injured, and then makes some trials.
func (a *audit) run(injure func(context.Context, *rand.Rand) error, trials ...func(context.Context) error) error {
	ctx, giveUp := context.WithCancel(context.Background())
	defer giveUp()
	fork := forker()
	go a.watchStrain(ctx, a.dir)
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
		live := a.churn
		if t.index == tenantCount-1 {
			live = a.suspend
		}
		start(func(rng *rand.Rand) { live(ctx, load, t, rng) })
		start(func(rng *rand.Rand) { a.blockAsOperator(ctx, load, t, rng) })
		start(func(rng *rand.Rand) { a.keepExpiring(ctx, load, t, rng) })
		start(func(rng *rand.Rand) { a.float(ctx, load, t, rng) })
		start(func(rng *rand.Rand) { a.quarantine(ctx, load, t, rng) })
	}
	for _, host := range a.hosts {
		go a.inhabit(ctx, "", &vm{host: host}, guest{Tenant: outsider, VM: "the outside", Host: host.name, Address: outsideAddress}, nil)
	}
	for i := range a.controllers {
		start(func(rng *rand.Rand) { a.keepReading(load, i, rng) })
		start(func(rng *rand.Rand) { a.watchLeader(load, i, rng) })
	}
	start(func(rng *rand.Rand) { a.sendTraffic(load, rng) })
	start(func(rng *rand.Rand) { a.keepResolving(load, rng) })
	start(func(rng *rand.Rand) { a.keepListingFlows(load, rng) })
	start(func(*rand.Rand) { a.succeeds("the metered tenant", a.keepMetering(ctx, load)) })
	start(func(*rand.Rand) { a.succeeds("the tenant that renames", a.keepRenaming(ctx, load)) })
	start(func(*rand.Rand) { a.succeeds("the tenants that share a range", a.keepTwins(ctx, load)) })
	if !a.record.Outside { // The audit knows no zones but its own.
		start(func(rng *rand.Rand) { a.succeeds("the tenant that spreads", a.keepSpreading(ctx, load, rng)) })
	}
	sleep(ctx, healing) // for the first VMs
	a.note(func(r *record) { r.Loaded = now() })
	err := injure(ctx, fork())
	stop()
	a.note(func(r *record) { r.Ended = now() })
	timer := time.AfterFunc(patience, giveUp)
	a.work.Wait()
	timer.Stop()
	time.Sleep(flight)
	if err != nil {
		return err
	}
	timer.Reset(4 * patience)
	for _, try := range slices.Concat([]func(context.Context) error{a.tryExplain, a.tryHistory, a.tryGuards, a.tryQuarantine,
		a.tryRunning, a.tryOwners, a.tryOldWrites, a.tryUsage, a.tryExpired}, trials) {
		err = errors.Join(err, try(ctx))
	}
	a.work.Wait() // A trial's write may yet be repeated.
	return errors.Join(err, a.compareControllers(ctx))
}
