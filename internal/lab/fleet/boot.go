package fleet

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/filter/userspace"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// vmPrefix begins VMs' names. A guest knows itself by its name, so
// the record does not rest on the ids that the product gives.
// Outside holds the addresses from which probes come that no VM sends.
var Outside = policy.Prefix{Addr: 203<<24 | 113<<8, Bits: 24}

const vmPrefix = "vm-"

// VMName is the name to give the VM that the record calls v.
func VMName(v record.VM) string { return vmPrefix + strconv.FormatUint(uint64(v), 10) }

// ParseVMName is the inverse of VMName.
func ParseVMName(name string) (record.VM, error) {
	digits, ok := strings.CutPrefix(name, vmPrefix)
	v, err := strconv.ParseUint(digits, 10, 64)
	if !ok || err != nil {
		return 0, fmt.Errorf("%q is not one of the bench's VMs", name)
	}
	return record.VM(v), nil
}

// A boot is what a packed host has from power-on to power-off: a filter and
// its guests. It stands for the kernel, so it outlives agents. It is the
// agent's driver.Driver.
type boot struct {
	host    record.Host
	journal *journal
	path    dataPath

	mu       sync.Mutex
	guests   map[id.VM]*guest
	byNumber map[record.VM]*guest // those that run
}

type guest struct {
	number record.VM
	status vm.Status
	addr   policy.Addr
	port   port
}

func newBoot(h *packedHost) (b *boot, err error) {
	b = &boot{host: h.number, journal: &h.worker.journal, guests: map[id.VM]*guest{}, byNumber: map[record.VM]*guest{}}
	switch {
	case h.worker.description.Kernel:
		b.path, err = newKernelPath(h, b)
	case h.isStub():
		b.path = newStubPath(h)
	default:
		b.path, err = newUserspacePath(h, b)
	}
	return b, err
}

func (b *boot) powerOff() error {
	b.mu.Lock()
	defer b.mu.Unlock()
	var plugged []port
	for _, g := range b.byNumber {
		plugged = append(plugged, g.port)
	}
	return b.path.close(plugged)
}

func (b *boot) note(bytes []byte, fate record.Fate) {
	if probe, ok := packet.ParseProbe(bytes); ok {
		fate.Tag, fate.Host, fate.At = record.Tag(probe.Tag), b.host, Now()
		b.journal.fates.Put(fate)
	}
}

func (b *boot) dropped(d userspace.Drop) {
	fate := record.Fate{Verdict: record.DroppedAtSource, Reason: uint8(d.Reason)}
	if probe, _ := packet.ParseProbe(d.Packet); d.Inbound && !Outside.Contains(probe.Src) { // A caller's probe has passed no other host.
		fate.Verdict = record.DroppedAtDestination
	}
	b.note(d.Packet, fate)
}

// send takes an order with no sender for one from the outside, to a guest of a userspace filter.
func (b *boot) send(o Order) {
	b.mu.Lock()
	g := b.byNumber[cmp.Or(o.From, o.To)]
	b.mu.Unlock()
	if g == nil {
		return
	}
	if o.Asks != 0 {
		b.ask(g, o.Send)
		return
	}
	var send func([]byte)
	if o.From == 0 {
		send = b.path.(userspacePath).FromUplink
	} else {
		send, o.Src = g.port.Send, record.Addr(g.addr)
	}
	bytes := packet.Probe{Tag: uint64(o.Tag), Header: packet.Header{
		Src: policy.Addr(o.Src), Dst: policy.Addr(o.Dst), Proto: uint8(o.Proto), SrcPort: o.SrcPort, DstPort: o.DstPort, Flags: o.TCPFlags,
	}}.Append(make([]byte, 0, 64))
	o.At = Now()
	send(bytes)
	b.journal.sends.Put(o.Send)
}

func (b *boot) running() int {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.byNumber)
}

// List implements driver.Driver.
func (b *boot) List() []vm.Status {
	b.mu.Lock()
	defer b.mu.Unlock()
	list := make([]vm.Status, 0, len(b.guests))
	for _, g := range b.guests {
		list = append(list, g.status)
	}
	return list
}

// Find implements driver.Driver.
func (b *boot) Find(v id.VM) (vm.Status, bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if g := b.guests[v]; g != nil {
		return g.status, true
	}
	return vm.Status{}, false
}

// Start implements driver.Driver.
func (b *boot) Start(_ context.Context, spec vm.Spec) error {
	number, err := ParseVMName(spec.Name)
	if err != nil {
		return err
	}
	g := &guest{number: number, addr: spec.Addr, status: vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Running}}
	g.port, err = b.path.plug(spec, func(bytes []byte) {
		b.note(bytes, record.Fate{Verdict: record.Delivered, VM: number})
	})
	if err != nil {
		return err
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.guests[spec.ID], b.byNumber[number] = g, g
	return nil
}

// Stop implements driver.Driver.
func (b *boot) Stop(_ context.Context, v id.VM) error {
	b.mu.Lock()
	g := b.guests[v]
	if g != nil {
		g.status.Phase = vm.Stopped
		delete(b.byNumber, g.number)
	}
	b.mu.Unlock()
	if g != nil {
		g.port.Close() // The kernel takes its time, and other guests go on sending.
	}
	return nil
}

// Destroy implements driver.Driver.
func (b *boot) Destroy(ctx context.Context, v id.VM) error {
	err := b.Stop(ctx, v)
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.guests, v)
	return err
}

// Call implements driver.Driver. These guests send only what the bench orders.
func (*boot) Call(context.Context, vm.Call) (vm.Answer, error) { return vm.Answer{}, vm.ErrUnsupported }
