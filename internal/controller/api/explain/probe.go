package explain

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const (
	defaultProbeIntervalMS = 10
	// With probeWait, maxProbeMS stays under vm.CallTimeout.
	maxProbeMS = 5000
	probeWait  = 500 * time.Millisecond
	// traceTimeout is short, because the other host may be the one that is cut off.
	traceTimeout = time.Second
)

func (s routes) probeRoutes() {
	frame.Route(s.Server, frame.Op("probe", "POST "+frame.TenantPath+"/probe", frame.Members, "Send real packets from a simulated VM, and say what became of them"), s.probe)
}

// probing is a probe's two ends, and what the state said of them before it began.
type probing struct {
	from, to probeEnd
	proto    policy.Proto
	// denial is the newest version's reason against the flow, if it has one.
	denial string
	// quarantine is the reason of an end that is cut off. Its host knows only that no rule matches.
	quarantine string
}

type probeEnd struct {
	end
	hostName string // for operators only
}

func (s routes) probe(ctx context.Context, in *struct {
	frame.InTenant
	Body client.ProbeRequest
}) (*frame.Reply[client.Probe], error) {
	spec, err := compileProbe(in.Body)
	if err != nil {
		return nil, err
	}
	found, err := frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (probing, error) { return findProbeEnds(c, st, in.Body, spec) })
	if err != nil {
		return nil, err
	}
	p := found.Body
	spec.To = p.to.addr
	sent, err := s.CallHost(ctx, p.from.vm, vm.Call{Probe: spec})
	if err != nil {
		return nil, err
	}
	out := client.Probe{
		Address: spec.To.String(), Sent: int(sent.Sent), Delivered: int(sent.Answered), Answered: int(sent.Answered),
		RTTMS: float64(sent.RoundTrip.Microseconds()) / 1000,
	}
	phrases := p.from.addDrops(&out, sent.Drops)
	traced := true
	if unexplained(&out) > 0 && p.to.vm != nil {
		ctx, cancel := context.WithTimeout(ctx, traceTimeout)
		defer cancel()
		seen, err := s.CallHost(ctx, p.to.vm, vm.Call{Trace: spec.Tag})
		traced, out.Delivered = err == nil, max(out.Delivered, int(seen.Received))
		phrases = append(phrases, p.to.addDrops(&out, seen.Drops)...)
	}
	if n := unexplained(&out); n > 0 {
		phrases = append(phrases, counted(&out, n, p.guess(&out, traced)))
	}
	if len(out.Drops) > 0 && p.quarantine != "" {
		phrases = append(phrases, p.quarantine)
	}
	out.Summary = summarize(&out, phrases)
	return &frame.Reply[client.Probe]{Body: out}, nil
}

func compileProbe(in client.ProbeRequest) (*vm.Probe, error) {
	proto, port, bad := ruletext.ParseFlow(in.Traffic)
	count, interval := cmp.Or(in.Count, 1), cmp.Or(in.IntervalMS, defaultProbeIntervalMS)
	switch {
	case bad != nil:
		return nil, frame.Fail(client.CodeInvalid, "traffic", "%s", bad.Message)
	case !ruletext.HasPorts(proto) && (proto != policy.ICMP || port != policy.ICMPPort(packet.EchoRequest, 0)):
		return nil, frame.Fail(client.CodeInvalid, "traffic", "a probe cannot send %.40q: use tcp/PORT, udp/PORT or icmp", in.Traffic)
	case interval < 1 || interval > maxProbeMS:
		return nil, frame.Fail(client.CodeInvalid, "interval_ms", "the interval must be from 1 to %d ms", maxProbeMS)
	case count < 1 || count-1 > maxProbeMS/interval:
		return nil, frame.Fail(client.CodeInvalid, "count", "a probe lasts at most %d ms: at this interval, send from 1 to %d packets", maxProbeMS, maxProbeMS/interval+1)
	}
	return &vm.Probe{
		Tag: 1 + rand.Uint32N(math.MaxUint32), Proto: proto, Port: port,
		Count: uint32(count), Interval: time.Duration(interval) * time.Millisecond, Wait: probeWait,
	}, nil
}

func findProbeEnds(c *frame.Caller, st *store.View, in client.ProbeRequest, spec *vm.Probe) (p probing, err error) {
	if p.from.end, err = findAddressed(c, st, "from", string(in.From)); err != nil {
		return p, err
	}
	if p.to.end, err = findAddressed(c, st, "to", in.To); err != nil {
		return p, err
	}
	switch {
	case p.from.vm == nil:
		return p, frame.Fail(client.CodeNotFound, "from", "none of the tenant's VMs has the address %s", p.from)
	case p.to.vm != nil && p.to.vm.ID == p.from.vm.ID:
		return p, frame.Fail(client.CodeInvalid, "to", "a VM's packets to itself never reach its host: name another VM")
	}
	for _, e := range []*probeEnd{&p.from, &p.to} {
		if e.vm != nil {
			p.quarantine = cmp.Or(p.quarantine, view.CutOff(st, e.vm))
		}
		if e.vm != nil && c.IsOperator() {
			e.hostName = frame.HostName(st, e.vm.Host)
		}
	}
	p.proto = spec.Proto
	q := question{st: st, tenant: c.Tenant, proto: spec.Proto, port: spec.Port, traffic: fold.Text(in.Traffic)}
	for _, side := range []client.Side{q.side(policy.Ingress, p.to.end, p.from.end), q.side(policy.Egress, p.from.end, p.to.end)} {
		if !side.Allowed {
			p.denial = side.Reason
		}
	}
	return p, nil
}

// addDrops adds what this end's host reported, and words it.
func (e probeEnd) addDrops(out *client.Probe, drops []vm.Drop) (phrases []string) {
	place := fmt.Sprintf("%s's host", e)
	if e.hostName != "" {
		place += fmt.Sprintf(" (%s)", e.hostName)
	}
	for _, d := range drops {
		out.Drops = append(out.Drops, client.ProbeDrop{
			Count: int(d.Count), Reply: d.Reply, AtVM: client.VMID(e.vm.ID.String()), HostName: e.hostName, Reason: d.Reason,
		})
		what := "dropped"
		if d.Reply {
			what = "delivered, but the answer was dropped"
		}
		phrases = append(phrases, counted(out, int(d.Count), fmt.Sprintf("%s at %s: %s", what, place, d.Reason)))
	}
	return phrases
}

// unexplained counts the packets that were neither answered nor reported as dropped.
func unexplained(out *client.Probe) int {
	n := out.Sent - out.Answered
	for _, d := range out.Drops {
		n -= d.Count
	}
	return n
}

// guess says what little is known of packets that no filter reported.
func (p probing) guess(out *client.Probe, traced bool) string {
	switch {
	case out.Delivered == out.Sent:
		return "delivered, but no answer came back"
	case p.denial != "":
		return "not answered: " + p.denial
	case p.to.vm == nil && p.proto != policy.ICMP:
		return fmt.Sprintf("sent, and the rules allow it; whether it arrived is unknown, since only a simulated VM answers a TCP or UDP probe: try icmp to %s", p.to)
	case !traced:
		return fmt.Sprintf("not answered, and %s's host could not be asked why", p.to)
	default:
		return "not answered, though the rules allow it"
	}
}

// counted puts a number before a phrase, if the probe had several packets.
func counted(out *client.Probe, n int, phrase string) string {
	if out.Sent == 1 {
		return phrase
	}
	return fmt.Sprintf("%d of %d %s", n, out.Sent, phrase)
}

func summarize(out *client.Probe, phrases []string) string {
	if out.Answered > 0 {
		answered := counted(out, out.Answered, fmt.Sprintf("delivered and answered (round trip %.1f ms)", out.RTTMS))
		phrases = append([]string{answered}, phrases...)
	}
	return strings.Join(phrases, "; ")
}
