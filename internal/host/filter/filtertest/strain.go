package filtertest

import (
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// A strain is a run of versions that allow just what the one before did, but make a verdict costly.
type strain struct {
	name string
	// First each VM is taken out of its groups and put back, within one version, then each rule is replaced by itself, then each VM joins a group with no rules.
	rejoins, replacements, regroupings int
	// repaid says that the VMs owe nothing at any step. Otherwise the clock stands still.
	repaid bool
	steps  int
}

// These take a verdict to its limit, spend the VMs' shares, and then reach the lower limit among rules, and among forms.
var strains = []strain{
	{name: "at the limit", rejoins: 60_000, repaid: true, steps: 60},
	{name: "between rounds", rejoins: 10_000, steps: 500},
	{name: "among rules", replacements: 20_000, steps: 150},
	{name: "among forms", rejoins: 1, regroupings: 20_000, steps: 150},
}

var refusal = regexp.MustCompile(`^flow_limit dropped (0 from and 1|1 from and 0) to \S+$`)

// CompareStrained is Compare, with windows that take the network to each bound on a verdict's effort. Reference is spared those.
// The network may refuse a packet, but that must be all: Reference is then not sent it, and the two must go on agreeing.
func CompareStrained(t *testing.T, newNetwork NewNetwork, seed uint64) {
	t.Helper()
	var muted bool
	got, want := newStream(t, muting(newNetwork, new(false)), seed), newStream(t, muting(Reference, &muted), seed)
	for _, strain := range strains {
		now := got.net.Now()
		got.strain(strain)
		want.strain(strain)
		for i := len(want.log) - 1; want.log[i].noise != nil; i-- {
			want.log[i].noise = nil
		}
		got.push(got.hosts()...)
		want.push(want.hosts()...)
		refused := 0
		for i := range strain.steps {
			if strain.repaid {
				now = now.Add(time.Second)
				want.net.Sleep(time.Second)
			}
			got.net.Sleep(now.Sub(got.net.Now()))
			did, gotResult := got.strainedStep()
			muted = refusal.MatchString(gotResult)
			if _, wantResult := want.strainedStep(); muted {
				refused++
			} else if gotResult != wantResult {
				t.Fatalf("seed %d, %s, step %d: %s\n got: %s\nwant: %s", seed, strain.name, i, did, gotResult, wantResult)
			}
		}
		if refused == 0 {
			t.Errorf("seed %d: no verdict was refused %s", seed, strain.name)
		}
	}
}

// strain begins a new window with rules that allow much, and commits the strain's versions.
func (s *stream) strain(n strain) {
	rules := s.undoRules(red)
	for _, op := range []policy.Op{add(clients, allEgress), add(servers, allEgress), add(servers, from(clients, service{policy.UDP, 1})), add(spare, allIngress)} {
		if !slices.ContainsFunc(rules, func(r policy.Op) bool { return r.Group == op.Group && r.Rule == op.Rule }) {
			s.change(red, op)
		}
	}
	for i, g := range s.reds() {
		s.change(red, g.in([][]id.Group{{clients}, {servers}, {servers, spare}, {clients, spare}}[i]...))
	}
	s.raiseFloor(s.head(), s.hosts()...)
	var rejoin, replace []policy.Op
	var regroup [2][]policy.Op
	for _, g := range s.reds() {
		vm := *g
		rejoin = append(rejoin, vm.in(), vm.in(g.Groups...))
		regroup[0], regroup[1] = append(regroup[0], vm.in(append(slices.Clone(g.Groups), spare+1)...)), append(regroup[1], vm.in(g.Groups...))
	}
	for _, op := range s.undoRules(red) {
		replace = append(replace, op, add(op.Group, op.Rule))
	}
	for i := range n.rejoins + n.replacements + n.regroupings {
		noise := regroup[i%2]
		if i < n.rejoins {
			noise = rejoin
		} else if i < n.rejoins+n.replacements {
			noise = replace
		}
		s.log = append(s.log, change{tenant: red, noise: noise})
	}
}

// strainedStep leaves the floor where it is.
func (s *stream) strainedStep() (did, result string) {
	switch n := s.rng.IntN(100); {
	case n < 2:
		s.change(red, s.randomEdits(s.rng, s.reds())...)
		s.push(s.hosts()...)
		did = "a change"
	case n < 40 || len(s.flows) == 0:
		did = s.begin()
	default:
		did = s.carryOn(pick(s.rng, s.flows[max(0, len(s.flows)-24):]...))
	}
	return did, s.outcome()
}

// muting makes networks whose VMs and outside send nothing while muted. They never send a SYN to a port that is
// not below its own either, so that none ends a record at its sender's host, and is then refused at its receiver's.
func muting(newNetwork NewNetwork, muted *bool) NewNetwork {
	return func(t *testing.T, outside Deliver) Network { return mutedNetwork{newNetwork(t, outside), muted} }
}

type mutedNetwork struct {
	Network
	muted *bool
}

func (n mutedNetwork) AddHost(h id.Host) Host { return mutedHost{n.Network.AddHost(h), n} }

func (n mutedNetwork) carry(b []byte, send func([]byte)) {
	p, _ := packet.Parse(b)
	if isSYN := p.Flags&(packet.SYN|packet.ACK|packet.RST) == packet.SYN; !*n.muted && (!isSYN || p.SrcPort > p.DstPort) {
		send(b)
	}
}

type mutedHost struct {
	Host
	net mutedNetwork
}

func (h mutedHost) FromOutside(b []byte) { h.net.carry(b, h.Host.FromOutside) }

func (h mutedHost) Plug(tenant id.Tenant, vm id.VM, addr policy.Addr, deliver Deliver) Port {
	return mutedPort{h.Host.Plug(tenant, vm, addr, deliver), h.net}
}

type mutedPort struct {
	Port
	net mutedNetwork
}

func (p mutedPort) Send(b []byte) { p.net.carry(b, p.Port.Send) }
