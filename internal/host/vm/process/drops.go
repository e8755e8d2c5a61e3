package process

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/host/vm/responder"
)

// dropLog counts the filter's drops of recent probes. Each belongs to the VM
// that sent the packet or was to receive it, so two VMs on one host are told
// just what they would be on two.
type dropLog struct {
	mu     sync.Mutex
	recent *simplelru.LRU[dropKey, []vm.Drop]
}

type dropKey struct {
	vm  id.VM
	tag uint32
}

func newDropLog() *dropLog {
	recent, _ := simplelru.NewLRU[dropKey, []vm.Drop](responder.Remembered, nil) // fails only for a size below 1
	return &dropLog{recent: recent}
}

func (l *dropLog) note(d userspace.Drop) {
	p, ok := packet.ParseProbe(d.Packet)
	if !ok {
		return
	}
	key := dropKey{d.VM, responder.TagOf(p)}
	kind := vm.Drop{Inbound: d.Inbound, Reply: p.Answer, Reason: d.Reason.String()}
	l.mu.Lock()
	defer l.mu.Unlock()
	drops, _ := l.recent.Get(key)
	i := slices.IndexFunc(drops, func(d vm.Drop) bool { d.Count = 0; return d == kind })
	if i < 0 {
		i, drops = len(drops), append(drops, kind)
	}
	drops[i].Count++
	l.recent.Add(key, drops)
}

func (l *dropLog) of(vmID id.VM, tag uint32) []vm.Drop {
	l.mu.Lock()
	defer l.mu.Unlock()
	drops, _ := l.recent.Peek(dropKey{vmID, tag})
	return slices.Clone(drops)
}
