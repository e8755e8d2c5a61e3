package device

import (
	"errors"
	"fmt"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// A Hook is a program for all that passes a device one way.
type Hook struct {
	parent, handle uint32
	program        *bpf.Loaded
}

// Arriving and Leaving are the hooks of the filter's own devices.
func Arriving(program *bpf.Loaded) Hook { return Hook{netlink.HANDLE_MIN_INGRESS, 1, program} }
func Leaving(program *bpf.Loaded) Hook  { return Hook{netlink.HANDLE_MIN_EGRESS, 1, program} }

// IsOn reports whether the device has this very program.
func (k Hook) IsOn(h *netlink.Handle, link netlink.Link) (bool, error) {
	filters, err := h.FilterList(link, k.parent)
	return slices.ContainsFunc(filters, func(f netlink.Filter) bool { b, ok := f.(*netlink.BpfFilter); return ok && b.Id == int(k.program.ID) }), err
}

func isAttached(h *netlink.Handle, device string, k Hook) bool {
	link, err := h.LinkByName(device)
	if err != nil {
		return false
	}
	there, _ := k.IsOn(h, link) // A repair reports what is wrong.
	return there
}

// putHooks puts programs on a device, in place of any earlier ones and with no gap.
func putHooks(h *netlink.Handle, link netlink.Link, hooks []Hook) error {
	for _, k := range hooks {
		there, err := k.IsOn(h, link)
		if !there {
			if err = h.QdiscReplace(clsact(link)); err == nil {
				err = h.FilterReplace(&netlink.BpfFilter{
					FilterAttrs: netlink.FilterAttrs{LinkIndex: link.Attrs().Index, Parent: k.parent, Handle: k.handle, Priority: 1, Protocol: unix.ETH_P_ALL},
					Fd:          k.program.FD(), Name: "palisade", DirectAction: true,
				})
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Attach puts programs on one of the filter's own devices, and brings it up.
func Attach(h *netlink.Handle, link netlink.Link, hooks ...Hook) error {
	// The device is the agent's, so another's qdisc or filter that is in the way goes. With no kind, the request takes either qdisc.
	err := putHooks(h, link, hooks)
	if errors.Is(err, unix.EINVAL) {
		if err = h.QdiscDel(&netlink.GenericQdisc{QdiscAttrs: *clsact(link).Attrs()}); err == nil {
			err = putHooks(h, link, hooks)
		}
	}
	if err == nil && link.Attrs().RawFlags&unix.IFF_UP == 0 {
		err = h.LinkSetUp(link)
	}
	if err != nil {
		return fmt.Errorf("putting the filter on the device %s: %w", link.Attrs().Name, err)
	}
	return nil
}

func clsact(link netlink.Link) netlink.Qdisc {
	return &netlink.Clsact{QdiscAttrs: netlink.QdiscAttrs{LinkIndex: link.Attrs().Index, Handle: netlink.MakeHandle(0xffff, 0), Parent: netlink.HANDLE_CLSACT}}
}

// besideHandle tells the filter's programs from the operator's own filters, beside which they run.
const besideHandle = 0x5041

// AttachBeside puts programs on one of the operator's devices, ahead of its other filters, and removes nothing.
func AttachBeside(h *netlink.Handle, link netlink.Link, hooks ...Hook) error {
	if err := CheckQdisc(h, link); err != nil {
		return err
	}
	for i := range hooks {
		hooks[i].handle = besideHandle
	}
	if err := putHooks(h, link, hooks); err != nil {
		return fmt.Errorf("the device %s cannot have a bpf filter at priority 1: %w", link.Attrs().Name, err)
	}
	return nil
}

// CheckQdisc refuses a plain ingress qdisc, which would take the program for leaving packets too, and run it on arriving ones.
func CheckQdisc(h *netlink.Handle, link netlink.Link) error {
	qdiscs, _ := ListAgain(func() ([]netlink.Qdisc, error) { return h.QdiscList(link) }) // If that fails, so does the next request.
	if slices.ContainsFunc(qdiscs, func(q netlink.Qdisc) bool { return q.Type() == "ingress" }) {
		return fmt.Errorf("the device %s has a plain ingress qdisc: replace that with clsact", link.Attrs().Name)
	}
	return nil
}

// DetachBeside undoes AttachBeside, but for the directions that these hooks have.
func DetachBeside(h *netlink.Handle, link netlink.Link, kept ...Hook) (err error) {
	for _, parent := range []uint32{netlink.HANDLE_MIN_INGRESS, netlink.HANDLE_MIN_EGRESS} {
		if slices.ContainsFunc(kept, func(k Hook) bool { return k.parent == parent }) {
			continue
		}
		filters, _ := h.FilterList(link, parent) // The device may have gone.
		for _, f := range filters {
			if b, ok := f.(*netlink.BpfFilter); ok && b.Handle == besideHandle {
				err = errors.Join(err, h.FilterDel(b))
			}
		}
	}
	return err
}
