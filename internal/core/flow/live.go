package flow

import "time"

// closedIdle is how long a connection is still listed after both FINs or a RST, if it carries nothing more. Its record stays for days.
const closedIdle = 10 * time.Second

// InUse reports whether a tenant would call the record's flow live.
func (c *Carried) InUse(now time.Duration) bool {
	switch idle := now - c.Seen; state(c.State) {
	case established, initiatorDone, responderDone:
		return idle < ConnectionIdle
	case closing:
		return idle < closedIdle
	default:
		return idle < DatagramIdle
	}
}

// Open reports whether the flow is a TCP connection on which at least one end may still send.
func (c *Carried) Open() bool { return state(c.State) == established || state(c.State) > closing }

// Masqueraded reports whether the flow leaves from its host's NAT address.
func (c *Carried) Masqueraded() bool { return c.Outbound && c.Floating == 0 }

// StateName is how far the flow has come, as the API spells it.
func (c *Carried) StateName() string {
	switch state(c.State) {
	case datagram:
		return "active"
	case opening, answered:
		return "opening"
	case established:
		return "established"
	default:
		return "closing"
	}
}
