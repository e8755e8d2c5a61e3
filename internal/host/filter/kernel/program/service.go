package program

import (
	"github.com/palisade-cloud/palisade/internal/core/domain"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// A VM's calls to the API take the way to the resolver's namespace. They have no record, so each packet of either end is judged.

// isWholeCall takes the port of the end that is not the VM.
func (p *program) isWholeCall(port *bpf.BE16) bpf.Cond {
	return all(p.is(packet.TCP), not(p.isFragment()), eq(port, policy.ServicePort))
}

// judgeCall gives the reason for which the room's VM may not call the API.
func (p *program) judgeCall(caller *end) *uint64 {
	f := &p.flow
	bpf.Copy(p.Builder, &f.from, caller)
	p.setOutside(&f.to, policy.ServiceAddr)
	p.Set(&f.proto, packet.TCP)
	p.Set(&f.service, policy.ServicePort)
	p.Set(&f.control, 0)
	p.Set(&f.masqueraded, 0)
	return p.judgeWithinShare()
}

// isToService is for the flow that is being judged. Any other flow to that address is barred before its verdict.
func (p *program) isToService() bpf.Cond { return eq(&p.flow.to.addr, policy.ServiceAddr) }

func (p *program) continueUnlessAPI(d *layout.Digest) {
	api := bpf.As[layout.Digest](new(domain.API.Digest()))
	p.If(either(ne(&d[0], api[0]), ne(&d[1], api[1]), ne(&d[2], api[2])), p.Continue)
}
