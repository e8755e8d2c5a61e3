package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/lab/fault"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

// injected is one of the workload's faults, as it was carried out.
type injected struct {
	workload.Fault
	hosts       []workload.HostIx
	controllers []int
	// leader says that one of controllers led, or that it was not known which did.
	leader bool
	// witnesses says how many of hosts were known to be on the panel, of seats.
	witnesses, seats int
	// tenants are those that had a VM on one of hosts while it lasted.
	tenants map[workload.TenantIx]bool
	active  bool
	// It was in full effect from begun to undoing, and in none before beginning or after undone.
	beginning, begun, undoing, undone record.Time
}

var losses = map[workload.FaultKind]fault.Loss{workload.Reboot: fault.Memory, workload.Shutdown: fault.Memory, workload.Rollback: fault.RecentDisk, workload.Wipe: fault.WholeDisk}

// worsen adds fault number n to a node's condition.
func (f *injected) worsen(c fault.Condition, n int) fault.Condition {
	switch delay := workload.Seconds(f.DelayMs / 1000); f.Kind {
	case workload.Kill, workload.Reboot, workload.Shutdown, workload.Wipe, workload.Rollback:
		c.Down, c.Warned, c.Loses = true, f.Kind == workload.Shutdown, max(c.Loses, losses[f.Kind])
	case workload.Pause:
		c.Frozen = true
	case workload.Partition:
		c.Partitioned = true
	case workload.Cut:
		c.Cut = true
	case workload.Isolate, workload.Mute, workload.Deaf:
		whole := c.Island == 0
		c.Island, c.Hears, c.Heard = n+1, (whole || c.Hears) && f.Kind == workload.Mute, (whole || c.Heard) && f.Kind == workload.Deaf
	case workload.Slow:
		c.Delay += delay
	case workload.Scramble:
		c.Scramble = max(c.Scramble, delay)
	case workload.Clock:
		c.Rate = f.Rate
	}
	return c
}

// conditions sums up the active faults. Only the goroutine that alters faults calls it.
func (r *run) conditions() fault.Conditions {
	all := fault.Conditions{
		RTT: workload.Seconds(r.spec.Fleet.RTTMs / 1000), PacketLoss: r.spec.Fleet.LossPercent / 100,
		Hosts: map[record.Host]fault.Condition{}, Controllers: map[int]fault.Condition{}, Sockets: map[netip.AddrPort]record.Host{},
	}
	for i := range r.keepers {
		addr, _ := netip.ParseAddrPort(r.addresses(i).Hosts) // fleet.NewKeeper takes no other form
		all.ControllerAddrs = append(all.ControllerAddrs, addr)
	}
	for n := range r.faults {
		f := &r.faults[n]
		if !f.active {
			continue
		}
		for _, h := range f.hosts {
			number := hostNumber(h)
			all.Hosts[number] = f.worsen(all.Hosts[number], n)
			all.Sockets[r.hosts[h].Tunnel], all.Sockets[r.hosts[h].Witness] = number, number
		}
		for _, i := range f.controllers {
			all.Controllers[i] = f.worsen(all.Controllers[i], n)
		}
	}
	return all
}

func (r *run) impose(ctx context.Context) error {
	all := r.conditions()
	r.board.Post(all)
	return tell(ctx, slices.Concat(r.ownKeepers(), r.workers, r.readers), "Impose", all)
}

// injectFaults begins and ends every fault, one step at a time.
func (r *run) injectFaults(ctx context.Context) error {
	type step struct {
		at     float64
		n      int
		begins bool
	}
	var steps []step
	for n, f := range r.spec.Faults {
		r.faults = append(r.faults, injected{Fault: f, tenants: map[workload.TenantIx]bool{}})
		steps = append(steps, step{f.AtS, n, true}, step{f.AtS + f.ForS, n, false})
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.at, b.at) })
	rng, view := r.spec.Rand(workload.FaultStream), &client.Status{}
	if err := r.announceOutside(ctx, rng); err != nil {
		return err
	}
	for _, s := range steps {
		f := &r.faults[s.n]
		if !r.until(ctx, workload.Seconds(s.at)) {
			return nil
		}
		if f.Kind == workload.Outside {
			r.markOutside(s.n, s.begins)
			continue
		}
		if s.begins {
			if fresh := r.look(ctx, f, view); fresh != nil {
				view = fresh
			}
			if err := r.drawTargets(rng, f, view); err != nil {
				return fmt.Errorf("faults[%d]: %w", s.n, err)
			}
		}
		f.active = s.begins
		before := fleet.Now()
		if err := r.impose(ctx); err != nil {
			return fmt.Errorf("faults[%d]: %w", s.n, err)
		}
		if s.begins {
			f.beginning, f.begun = before, fleet.Now()
			r.say("fault %d begins: %s of %s", s.n, f.Kind, f.describeTargets())
		} else {
			f.undoing, f.undone = before, fleet.Now()
			r.say("fault %d ends", s.n)
		}
		if took := fleet.Now().Sub(before); took > time.Second {
			r.say("that step took %.1f s: the record dates a fault from the end of its step, and later steps wait", took.Seconds())
		}
		r.aimProbes(f)
	}
	return nil
}

// look asks who leads and who the witnesses are. Without a quorum it settles
// for what some controller last knew, and returns nil if none answers.
func (r *run) look(ctx context.Context, f *injected, last *client.Status) (view *client.Status) {
	wait := 300 * time.Millisecond
	if f.Target.HasControllers() || f.Target == workload.Witnesses && len(last.Witnesses) == 0 {
		wait = 3 * time.Second // An election may be under way, and no earlier view can stand in.
	}
	var reachable []*client.Client
	for i, replica := range r.replicas {
		if c := r.board.Now().Controllers[i]; !c.Down && !c.Frozen && c.Island == 0 {
			reachable = append(reachable, replica)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, wait+workload.Seconds(4*r.spec.Fleet.RTTMs/1000))
	defer cancel()
	for len(reachable) > 0 {
		views := make(chan *client.Status, len(reachable))
		for _, replica := range reachable {
			go func() {
				s, _ := replica.Status(ctx) // one that fails gives no view
				views <- s
			}()
		}
		for range reachable {
			if s := <-views; s != nil {
				view = s
				if s.Quorum && leaderIn(s) >= 0 {
					return view
				}
			}
		}
		if !sleep(ctx, 50*time.Millisecond) {
			break
		}
	}
	return view
}

func leaderIn(view *client.Status) int {
	for _, c := range view.Controllers {
		for i := range view.Controllers {
			if c.Leader && c.Name == controllerName(i) {
				return i
			}
		}
	}
	return -1
}

func shuffled[T any](rng *rand.Rand, s []T) []T {
	rng.Shuffle(len(s), func(i, j int) { s[i], s[j] = s[j], s[i] })
	return s
}

// drawTargets prefers nodes that no other fault is on, and takes others only if too few are left.
func (r *run) drawTargets(rng *rand.Rand, f *injected, view *client.Status) error {
	now := r.board.Now()
	faulty := func(h workload.HostIx) bool { _, ok := now.Hosts[hostNumber(h)]; return ok }
	var panel []workload.HostIx
	hosts := r.liveHosts()
	for _, h := range hosts {
		if slices.Contains(view.Witnesses, hostName(h)) {
			panel = append(panel, h)
		}
	}
	switch {
	case f.SameAs != nil:
		f.hosts, f.controllers = r.faults[*f.SameAs].hosts, r.faults[*f.SameAs].controllers
	case f.Target == workload.Hosts:
		f.hosts = firstOf(f.Count, r.drawOrder(rng, len(r.hosts)), faulty)
	case f.Target == workload.Witnesses:
		if len(panel) < f.Count {
			return fmt.Errorf("count: %d, but the controllers name %d witnesses", f.Count, len(panel))
		}
		f.hosts = firstOf(f.Count, shuffled(rng, panel), faulty)
	case f.Target == workload.Racks:
		hit := make([]bool, r.spec.Fleet.Racks)
		for _, h := range hosts {
			hit[r.spec.Rack(h)] = hit[r.spec.Rack(h)] || faulty(h)
		}
		racks := firstOf(f.Count, r.drawOrder(rng, len(hit)), func(rack workload.HostIx) bool { return hit[rack] })
		f.hosts = slices.DeleteFunc(hosts, func(h workload.HostIx) bool { return !slices.Contains(racks, workload.HostIx(r.spec.Rack(h))) })
	case f.Target == workload.Zones, f.Target == workload.OtherZones:
		if leaderIn(view) < 0 {
			return errors.New("target: there is no leader whose zone to hit or to spare")
		}
		f.hosts, f.controllers = r.drawZones(rng, f, leaderIn(view))
	default:
		leader := leaderIn(view)
		if leader < 0 && f.Target == workload.Leader {
			return errors.New("target: there is no leader to hit")
		}
		voters := slices.DeleteFunc(rng.Perm(r.spec.Fleet.Controllers), func(i int) bool { return i == leader })
		voters = firstOf(len(voters), voters, func(i int) bool { _, ok := now.Controllers[i]; return ok })
		if leader >= 0 && f.Target != workload.Followers {
			voters = slices.Insert(voters, 0, leader)
		}
		f.controllers = voters[:f.Count]
	}
	f.seats, f.leader = len(panel), leaderIn(view) < 0 || slices.Contains(f.controllers, leaderIn(view))
	for _, h := range panel {
		if slices.Contains(f.hosts, h) || faulty(h) {
			f.witnesses++
		}
	}
	return nil
}

// firstOf returns the first n, or all if they are fewer, with those to avoid moved to the end.
func firstOf[T any](n int, from []T, avoid func(T) bool) []T {
	wanted := slices.DeleteFunc(slices.Clone(from), avoid)
	return append(wanted, slices.DeleteFunc(slices.Clone(from), func(v T) bool { return !avoid(v) })...)[:min(n, len(from))]
}

func (f *injected) describeTargets() string {
	if f.Kind == workload.Outside && len(f.hosts) == 0 {
		return string(f.Target)
	}
	var names []string
	for _, h := range f.hosts {
		names = append(names, hostName(h))
	}
	if len(names) > 5 {
		names = []string{fmt.Sprint(len(names), " hosts")}
	}
	for _, i := range f.controllers {
		names = append(names, controllerName(i))
	}
	targets := strings.Join(names, ", ")
	if len(f.hosts) > 0 && f.witnesses > 0 {
		targets += fmt.Sprintf(" (%d of the %d witnesses are faulty)", f.witnesses, f.seats)
	}
	return targets
}

// aimProbes points the prober at the hosts under a fault, and notes whose VMs
// f's hosts hold. Hosts stay in its sights until the next step after their
// fault, because a return is as risky as the fault.
func (r *run) aimProbes(f *injected) {
	hosts := slices.Clone(f.hosts)
	for _, other := range r.faults {
		if other.active {
			hosts = append(hosts, other.hosts...)
		}
	}
	own := make([]bool, len(r.hosts))
	for _, h := range f.hosts {
		own[h] = true
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.prober.SetFaulty(hosts)
	for _, t := range r.world.Tenants {
		for _, v := range t.VMs {
			if vm := &r.world.VMs[v]; own[vm.Host] {
				f.tenants[vm.Tenant] = true
			}
		}
	}
}
