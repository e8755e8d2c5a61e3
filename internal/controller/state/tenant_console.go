package state

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// ConsoleSession is the one that has a VM's serial console. A stored one is never written to.
type ConsoleSession struct {
	// Opened is the version that logged it, by which the trail names it.
	Opened id.Version   `cbor:"1,keyasint"`
	Relay  ConsoleRelay `cbor:"2,keyasint"`
}

// ConsoleRelay lets a controller know its own sessions.
type ConsoleRelay struct {
	Controller string `cbor:"1,keyasint,omitempty"`
	// Run is drawn at each start of the controller, which then ends the sessions of its other runs. Attempt is drawn for each session.
	Run     uint64 `cbor:"2,keyasint,omitempty"`
	Attempt uint64 `cbor:"3,keyasint,omitempty"`
}

func (c *ConsoleSession) pack(p *packer) {
	packNumber(p, &c.Opened)
	packText(p, &c.Relay.Controller)
	packWord(p, &c.Relay.Run)
	packWord(p, &c.Relay.Attempt)
}

// OpenConsole begins a session, and ends any other that the VM has. No byte passes before it is logged.
type OpenConsole struct {
	Tenant id.Tenant    `cbor:"1,keyasint"`
	VM     id.VM        `cbor:"2,keyasint"`
	Relay  ConsoleRelay `cbor:"3,keyasint"`
}

// CloseConsole notes that a session has ended. It has no actor, since the session's token may be gone.
type CloseConsole struct {
	Tenant id.Tenant  `cbor:"1,keyasint"`
	VM     id.VM      `cbor:"2,keyasint"`
	Opened id.Version `cbor:"3,keyasint"`
	Why    string     `cbor:"4,keyasint"`
	// Ended is set if that is known, and was long before the command could be logged.
	Ended Time `cbor:"5,keyasint,omitempty"`
}

// HasConsoleSession reports whether the session that a version opened is still the VM's.
func (v *VM) HasConsoleSession(opened id.Version) bool {
	return v.Console != nil && v.Console.Opened == opened
}

// CheckConsole says why a token cannot have a VM's console, be it to open a session or to go on with one.
func (s *State) CheckConsole(t *Token, tenant id.Tenant, target id.VM) *Error {
	if err := s.CheckNotSuspended(t); err != nil {
		return err
	}
	switch v := s.VM(tenant, VMRef{ID: target}); {
	case v == nil || !t.reaches(tenant):
		return refuse(CodeNotFound, "vm", "VM %s has been deleted", target)
	case t.ReadOnly:
		return refuse(CodeForbidden, "", "this token is read-only, and a console needs one that may write")
	case !t.Handles(v):
		return refuse(CodeForbidden, "vm", "this token is limited to some groups, and VM %s is not in those alone", v.Name)
	case v.Disk == 0:
		return refuse(CodeConflict, "vm", "VM %s is not a real guest, and so has no serial port; `palisade vm console-log` shows its output", v.Name)
	case v.Stopped && v.isOff():
		return refuse(CodeConflict, "vm", "VM %s is off; `palisade vm console-log` shows its last output", v.Name)
	case v.Reported == vm.Failed:
		return refuse(CodeConflict, "vm", "VM %s has failed to start; `palisade vm show` says why", v.Name)
	}
	return nil
}

func (w *write) openConsole(c *OpenConsole) *Error {
	if err := w.CheckConsole(w.actor, c.Tenant, c.VM); err != nil {
		return err
	}
	v := w.FindVM(c.VM)
	what := fmt.Sprintf("open session %d on the console of VM %s (%s)", w.version, v.Name, v.ID)
	if v.Console != nil {
		what += fmt.Sprintf(", and so end session %d", v.Console.Opened)
	}
	w.setConsole(v, &ConsoleSession{w.version, c.Relay}, what)
	return nil
}

func (w *write) closeConsole(c *CloseConsole) {
	why := c.Why
	if c.Ended != 0 {
		why += "; it ended at " + w.Calendar().Date(c.Ended).String()
	}
	v, trail := w.VM(c.Tenant, VMRef{ID: c.VM}), c.Tenant
	if w.tenants.Get(trail) == nil { // Its own trail has ended.
		trail = id.Fleet
	}
	if v == nil {
		w.tell(trail, fmt.Sprintf("end session %d on the console of VM %s: %s", c.Opened, c.VM, why), c.VM)
	} else if v.HasConsoleSession(c.Opened) {
		w.setConsole(v, nil, fmt.Sprintf("end session %d on the console of VM %s (%s): %s", c.Opened, v.Name, v.ID, why))
	}
}

// setConsole is no edit of the VM, so its Version stays. The record still names the VM, for those who search the trail by it.
func (w *write) setConsole(v *VM, session *ConsoleSession, what string) {
	now := *v
	now.Console = session
	w.storeVM(Diff[VM]{v, &now})
	w.recordDiffs(w.record(v.Tenant, what), nil, []Diff[VM]{{v, &now}})
}

// LostConsoles returns the commands that end the sessions of a controller's other runs. It looks at every VM.
func (s *State) LostConsoles(controller string, run uint64) (ends []*CloseConsole) {
	for _, v := range s.vms.All() {
		if c := v.Console; c != nil && c.Relay.Controller == controller && c.Relay.Run != run {
			ends = append(ends, &CloseConsole{Tenant: v.Tenant, VM: v.ID, Opened: c.Opened, Why: "it ended when its controller stopped, which has now started again"})
		}
	}
	return ends
}
