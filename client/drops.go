package client

import (
	"context"
	"net/http"
	"time"
)

// Drops counts what a VM's host has dropped since the VM started. Between two VMs the
// rules are judged at the responder's host, so a refused call counts for the VM that was called.
type Drops struct {
	FlowLimit    int           `json:"flow_limit" doc:"The connections that it has room for. It grows with the VM's memory."`
	Counts       []DropCount   `json:"counts" doc:"Reasons with no drops are left out."`
	RefusedNames []RefusedName `json:"refused_names" doc:"The last 32 that its host would not look up for it, the latest first."`
}

// RefusedName counts a VM's refused queries for one DNS name, with one reason.
type RefusedName struct {
	Name    string    `json:"name"`
	Reason  string    `json:"reason" example:"no_egress_rule"`
	Queries uint64    `json:"queries"`
	At      time.Time `json:"at" doc:"When the last one came."`
}

// DropCount counts the packets that were dropped for one reason.
type DropCount struct {
	Reason      string `json:"reason" example:"no_ingress_rule"`
	Description string `json:"description"`
	From        uint64 `json:"from" doc:"Packets that the VM sent."`
	To          uint64 `json:"to" doc:"Packets on their way to it."`
}

// Drops fetches a running VM's counters from its host.
func (t *TenantClient) Drops(ctx context.Context, vm VMID) (*Drops, error) {
	return fetch[Drops](ctx, t.c, call{method: http.MethodGet, path: t.path + "/vms" + segment(vm) + "/drops", slow: hostCallTime})
}
