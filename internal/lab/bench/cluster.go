package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
	"github.com/palisade-cloud/palisade/internal/node"
	"github.com/palisade-cloud/palisade/internal/node/access"
)

// patience is how long a step outside the phases may go without getting anywhere.
const patience = 90 * time.Second

func controllerName(i int) string { return fmt.Sprint("controller-", i+1) }

// addresses are where others reach a controller.
func (r *run) addresses(i int) node.Addresses {
	addrs, _ := node.ParseAddresses(r.keepers[i].Controller) // its keeper has parsed the same
	return addrs
}

// hitsControllers tells whether the workload has a controller fault of one of some kinds.
func hitsControllers(spec *workload.Spec, kinds ...workload.FaultKind) bool {
	return slices.ContainsFunc(spec.Faults, func(f workload.Fault) bool { return f.Target.HasControllers() && slices.Contains(kinds, f.Kind) })
}

// kept returns the keepers that must last the run. An outside fault may end any of
// them with its machine, and whoever causes it starts the controller again by hand.
func (r *run) kept() []*fleet.Remote {
	if hitsControllers(r.spec, workload.Outside) {
		return nil
	}
	return r.keepers
}

// proxied tells whether keepers stand between their controllers and those controllers' peers.
func (r *run) proxied() bool {
	return r.spec.Fleet.RTTMs+r.spec.Fleet.ZoneRTTMs > 0 || hitsControllers(r.spec, workload.Partition, workload.Isolate, workload.Mute, workload.Deaf, workload.Slow)
}

func (r *run) startControllers(ctx context.Context) (err error) {
	files := make([]map[string][]byte, len(r.keepers))
	if l := r.cached(); l != nil {
		r.access = l.Access
		err = forEach(ctx, len(r.keepers), len(r.keepers), func(_ context.Context, i int) error {
			return copyFolder(r.keepers[i].Dir, filepath.Join(r.cache.dir, controllerName(i)))
		})
	} else {
		files, err = r.found()
	}
	if err != nil {
		return err
	}
	if err := r.access.Save(filepath.Join(r.Dir, "config.json")); err != nil {
		return err
	}
	_, err = callAll[fleet.None](ctx, r.keepers, "Install", func(i int) any {
		return fleet.Installation{Index: i, Files: files[i], Profile: r.ProfileDir != "", Skewable: hitsControllers(r.spec, workload.Clock)}
	})
	if err != nil {
		return err
	}
	r.board.Post(r.conditions())
	if err := errors.Join(tell(ctx, r.keepers, "Impose", r.conditions()), r.connect()); err != nil {
		return err
	}
	go r.watchParts(ctx)
	return r.awaitControllers(ctx)
}

// found makes a new cluster, and returns each controller's files.
func (r *run) found() ([]map[string][]byte, error) {
	staging := filepath.Join(r.Dir, "founders")
	defer os.RemoveAll(staging)
	founders := make([]home.Founder, len(r.keepers))
	for i := range founders {
		spec := home.ControllerSpec{Name: controllerName(i), Zone: r.zoneName(r.spec.ControllerZone(i)), Voter: i < r.spec.Fleet.Controllers, Listen: r.addresses(i), Advertise: r.addresses(i)}
		if r.proxied() {
			spec.Listen = fleet.BehindProxy(spec.Advertise)
		}
		founders[i] = home.Founder{Dir: filepath.Join(staging, spec.Name), ControllerSpec: spec}
	}
	err := home.Found(func(a access.Access) error { r.access = a; return nil }, founders...)
	files := make([]map[string][]byte, len(founders))
	for i := 0; i < len(files) && err == nil; i++ {
		files[i], err = readFolder(founders[i].Dir)
	}
	return files, err
}

func readFolder(dir string) (map[string][]byte, error) {
	entries, err := os.ReadDir(dir)
	files := map[string][]byte{}
	for _, entry := range entries {
		if err == nil && entry.Type().IsRegular() {
			files[entry.Name()], err = os.ReadFile(filepath.Join(dir, entry.Name()))
		}
	}
	return files, err
}

func (r *run) awaitControllers(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for i, replica := range r.replicas {
		if err := replica.Ready(ctx); err != nil {
			return fmt.Errorf("%s did not become ready: %w", controllerName(i), err)
		}
	}
	return nil
}

// watchParts ends the run if a controller or an agent ends by itself.
func (r *run) watchParts(ctx context.Context) {
	for sleep(ctx, 500*time.Millisecond) {
		if _, err := statuses(ctx, slices.Concat(r.kept(), r.workers)); err != nil {
			r.fail(err)
			return
		}
	}
}

// cpusPerHost is so many that no create is refused for want of room.
func (r *run) cpusPerHost() int {
	vms, hosts := r.spec.Tenants.VMs+r.spec.JobVMs(), r.spec.Fleet.Hosts
	if r.live < hosts {
		vms += r.spec.SpareAddresses
		hosts = r.live // They get all new VMs, so turnover moves the idle hosts' VMs to them.
	}
	return 2*vms/hosts + 64 + workload.MaxEdits/hosts
}

func (r *run) enrolHosts(ctx context.Context) error {
	token, err := r.operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleHostJoin})
	if err != nil {
		return fmt.Errorf("make a join token: %w", err)
	}
	var controllers []string
	for i := range r.keepers {
		controllers = append(controllers, r.addresses(i).Hosts)
	}
	cpus := r.cpusPerHost()
	specs := make([]map[record.Host]fleet.HostSpec, len(r.workers))
	for i := range specs {
		specs[i] = map[record.Host]fleet.HostSpec{}
	}
	for h := range workload.HostIx(r.spec.Fleet.Hosts) {
		spec := fleet.HostSpec{Kind: r.kinds[h], HostSpec: node.HostSpec{
			Name: hostName(h), Zone: r.zoneName(r.spec.HostZone(h)), Rack: fmt.Sprint("rack-", r.spec.Rack(h)+1), CPUs: cpus, MemoryMiB: cpus * vmMemoryMiB,
		}}
		if l := r.cached(); l != nil {
			spec.Enrolled = &l.Hosts[h]
		}
		specs[r.workerOf(h)][hostNumber(h)] = spec
	}
	enrolled, err := callAll[map[record.Host]fleet.Identity](ctx, r.workers, "Enrol", func(i int) any {
		return fleet.Enrolment{Invitation: r.access.WithToken(token.Secret), Controllers: controllers, Hosts: specs[i]}
	})
	if err != nil {
		return err
	}
	for h := range workload.HostIx(r.spec.Fleet.Hosts) {
		r.hosts = append(r.hosts, enrolled[r.workerOf(h)][hostNumber(h)])
	}
	r.say("%d controllers are up, and %d hosts in %d processes are enrolled", len(r.keepers), len(r.hosts), len(r.workers))
	return nil
}

// checkpoint saves the disks that a fault may roll back to.
func (r *run) checkpoint(ctx context.Context) error {
	// A controller is frozen while its disk is copied, so they take turns.
	for i := 0; hitsControllers(r.spec, workload.Rollback) && i < r.spec.Fleet.Controllers; i++ {
		if err := errors.Join(tell(ctx, r.keepers[i:i+1], "Checkpoint", fleet.None{}), r.awaitControllers(ctx)); err != nil {
			return err
		}
	}
	if slices.ContainsFunc(r.spec.Faults, func(f workload.Fault) bool { return f.Kind == workload.Rollback && f.Target.HasHosts() }) {
		return tell(ctx, r.workers, "Checkpoint", fleet.None{})
	}
	return nil
}

// coldStart cuts the power of every node, and times the return of every VM's network.
func (r *run) coldStart(ctx context.Context, report *Report) error {
	off := r.conditions()
	for h := range r.hosts {
		off.Hosts[hostNumber(workload.HostIx(h))] = fault.Condition{Down: true, Loses: fault.Memory}
	}
	for i := range r.keepers {
		off.Controllers[i] = fault.Condition{Down: true}
	}
	if err := errors.Join(tell(ctx, r.keepers, "Impose", off), tell(ctx, r.workers, "Impose", off)); err != nil {
		return err
	}
	vms, _ := r.liveVMs()
	r.say("starting everything from cold")
	began := time.Now()
	if err := r.impose(ctx); err != nil {
		return err
	}
	if err := errors.Join(r.awaitHosts(ctx, r.live, vms), r.awaitControllers(ctx)); err != nil {
		return fmt.Errorf("cold start: %w", err)
	}
	report.ColdStartS = round(time.Since(began).Seconds())
	return nil
}
