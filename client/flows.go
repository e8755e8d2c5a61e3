package client

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"
)

// Flows is what hosts know of one VM's traffic. Each list has the latest first.
type Flows struct {
	Connections      []Connection    `json:"connections"`
	TotalConnections int             `json:"total_connections" doc:"Counts those beyond the limit too."`
	Refusals         []RefusedPacket `json:"refusals" doc:"Those of the last hour."`
	TotalRefusals    int             `json:"total_refusals"`
	Gaps             []string        `json:"gaps" doc:"Each says what the lists may lack, and why. With none, they are whole up to the limit."`
}

// FlowEnds names a flow, as one VM sees it.
type FlowEnds struct {
	Direction  Direction `json:"direction" doc:"egress if the VM began it, and ingress if the peer did."`
	Traffic    string    `json:"traffic" example:"tcp/443"`
	Peer       string    `json:"peer" doc:"An IPv4 address."`
	PeerVM     VMID      `json:"peer_vm,omitempty" doc:"Absent unless the peer is one of the tenant's VMs."`
	PeerName   string    `json:"peer_name,omitempty"`
	DNSNames   []string  `json:"dns_names,omitempty" doc:"Up to three names for which the VM was given the peer's address. For a refused query to a resolver, the name that it asked for."`
	SourcePort int       `json:"source_port" doc:"That of whoever began it, or an echo's identifier."`
}

// Connection is a live flow.
type Connection struct {
	FlowEnds
	Public      string `json:"public,omitempty" doc:"What an outside peer sees: a floating address, or the host's address and a port."`
	State       string `json:"state" enum:"active,opening,established,closing" doc:"active is for all but TCP."`
	IdleSeconds int    `json:"idle_seconds"`
	Allowed     bool   `json:"allowed" doc:"False if the newest rules have cut it."`
	Reason      string `json:"reason" doc:"As explain words it."`
	Egress      *Match `json:"egress,omitempty" doc:"A rule that lets it out. Absent for an end that is outside."`
	Ingress     *Match `json:"ingress,omitempty" doc:"A rule that lets it in."`
}

// RefusedPacket stands for the dropped packets with one peer, destination port and reason.
type RefusedPacket struct {
	FlowEnds
	At          time.Time `json:"at" doc:"When the last one came."`
	Reason      string    `json:"reason" example:"no_ingress_rule"`
	Description string    `json:"description"`
	Packets     uint64    `json:"packets"`
}

// FlowsQuery narrows Flows. Its zero value asks for the latest 100 of each list.
type FlowsQuery struct {
	// Peer is a VM or an IPv4 address.
	Peer  string
	Limit int
}

// Flows asks the tenant's hosts for a running VM's connections and recent refusals.
func (t *TenantClient) Flows(ctx context.Context, vm VMID, q FlowsQuery) (*Flows, error) {
	query := url.Values{"peer": {q.Peer}}
	if q.Limit != 0 {
		query.Set("limit", strconv.Itoa(q.Limit))
	}
	return fetch[Flows](ctx, t.c, call{method: http.MethodGet, path: withQuery(t.path+"/vms"+segment(vm)+"/flows", query), slow: hostCallTime})
}

// PortOwners says who was behind a port of an address in a period.
type PortOwners struct {
	Address     string          `json:"address"`
	Port        int             `json:"port"`
	From        time.Time       `json:"from"`
	Until       time.Time       `json:"until"`
	Masqueraded []PortOwner     `json:"masqueraded" doc:"The flows that left from that port of a host's NAT address. Flows to different peers share ports."`
	Holders     []AddressTenure `json:"holders" doc:"Whoever had the whole address, as a floating one or a VM's own."`
	Gaps        []string        `json:"gaps" doc:"Each says what is not known, and why. With none, no other VM sent from that port then."`
}

// NamedVM is a VM that may be gone. It has its latest names, or none if the history no longer has them.
type NamedVM struct {
	Tenant     TenantID `json:"tenant"`
	TenantName string   `json:"tenant_name"`
	VM         VMID     `json:"vm"`
	VMName     string   `json:"vm_name"`
}

// PortOwner is a masqueraded flow.
type PortOwner struct {
	NamedVM
	Protocol   Protocol  `json:"protocol"`
	Peer       string    `json:"peer" example:"198.51.100.7:25"`
	SourcePort int       `json:"source_port" doc:"The port within the VM."`
	Port       int       `json:"port" doc:"The port that the peer saw."`
	First      time.Time `json:"first" doc:"The first time, in or near the period, at which it is known to have had the port."`
	Last       time.Time `json:"last" doc:"The last. It may have sent for 30 s more."`
	Host       HostID    `json:"host"`
}

// AddressTenure is an address's owner for a part of a period.
type AddressTenure struct {
	AddressOwner
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`
}

// PortQuery says what PortOwners looks for. All of it is optional.
type PortQuery struct {
	// At is now if it is zero. Within is how far to look on each side of it, and a minute if it is zero.
	At     time.Time
	Within time.Duration
	// Peer is the far end, as ADDRESS or ADDRESS:PORT.
	Peer     string
	Protocol Protocol
}

// PortOwners finds who sent from a port of a NAT address, or had a floating address. Port 0 stands for any. Operators only.
func (c *Client) PortOwners(ctx context.Context, address string, port uint16, q PortQuery) (*PortOwners, error) {
	query := url.Values{"peer": {q.Peer}, "protocol": {string(q.Protocol)}}
	if !q.At.IsZero() {
		query.Set("at", string(AtTime(q.At)))
	}
	if q.Within != 0 {
		query.Set("within_seconds", strconv.Itoa(int((q.Within+time.Second-1)/time.Second)))
	}
	path := "/v1/addresses" + segment(address) + "/ports/" + strconv.Itoa(int(port))
	return fetch[PortOwners](ctx, c, call{method: http.MethodGet, path: withQuery(path, query), slow: hostCallTime})
}
