package policy

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Service is a protocol and a responder's port, numbered so that a rule covers a range of them.
type Service uint32

// ServiceOf numbers a protocol and a port.
func ServiceOf(proto Proto, port uint16) Service { return Service(proto)<<16 | Service(port) }

// Proto is the service's protocol.
func (s Service) Proto() Proto { return Proto(s >> 16) }

// Port is the service's port.
func (s Service) Port() uint16 { return uint16(s) }

// ServiceRange holds the services from Lo to Hi, both included.
type ServiceRange struct{ Lo, Hi Service }

// EveryService is what a rule for any protocol covers.
var EveryService = ServiceRange{0, 1<<24 - 1}

func (r *Rule) services() ServiceRange {
	if r.Proto == AnyProto {
		return EveryService
	}
	return ServiceRange{ServiceOf(r.Proto, r.Lo), ServiceOf(r.Proto, r.Hi)}
}

func (r ServiceRange) overlaps(o ServiceRange) bool { return r.Lo <= o.Hi && o.Lo <= r.Hi }

// Services is a set of services, as ranges that are in order and do not touch. Equal sets are equal slices.
type Services []ServiceRange

// union turns any ranges into a set, in their own memory.
func union(ranges []ServiceRange) Services {
	slices.SortFunc(ranges, func(a, b ServiceRange) int { return cmp.Compare(a.Lo, b.Lo) })
	set := ranges[:0]
	for _, r := range ranges {
		if n := len(set) - 1; n >= 0 && r.Lo <= set[n].Hi+1 {
			set[n].Hi = max(set[n].Hi, r.Hi)
		} else {
			set = append(set, r)
		}
	}
	return set
}

func (s Services) intersect(o Services) Services {
	var both Services
	for len(s) > 0 && len(o) > 0 {
		if s[0].overlaps(o[0]) {
			both = append(both, ServiceRange{max(s[0].Lo, o[0].Lo), min(s[0].Hi, o[0].Hi)})
		}
		if s[0].Hi < o[0].Hi {
			s = s[1:]
		} else {
			o = o[1:]
		}
	}
	return both
}

// piece allows some services over some versions. One that was there at the floor starts at zero.
type piece struct {
	ServiceRange
	Span
}

var wholeWindow = Span{0, id.Forever}

func (p piece) partial() bool { return p.Span != wholeWindow }

// within cuts the piece to a span, and reports whether anything is left.
func (p piece) within(s Span) (piece, bool) {
	p.Span = Span{max(p.From, s.From), min(p.To, s.To)}
	return p, p.From < p.To
}

// always returns the services that, at every version, some piece allows.
func always(pieces []piece) Services {
	at := func(v id.Version) Services {
		ranges := make([]ServiceRange, 0, len(pieces))
		for _, p := range pieces {
			if p.Has(v) {
				ranges = append(ranges, p.ServiceRange)
			}
		}
		return union(ranges)
	}
	set := at(0)
	for _, p := range pieces {
		// Only the end of a piece can take a service away.
		if p.To != id.Forever && slices.ContainsFunc(set, p.overlaps) {
			set = set.intersect(at(p.To))
		}
	}
	return set
}
