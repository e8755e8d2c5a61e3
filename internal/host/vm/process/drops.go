package process

import (
	"slices"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/vm"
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

// Dropped takes the filter's news of a packet that a VM sent or, if inbound, was to receive.
func (d *Driver) Dropped(v id.VM, inbound bool, reason packet.Reason, b []byte) {
	p, ok := packet.ParseProbe(b)
	if !ok {
		return
	}
	l, key := d.drops, dropKey{v, responder.TagOf(p)}
	kind := vm.Drop{Inbound: inbound, Reply: p.Answer, Reason: reason.String()}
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
