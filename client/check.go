package client

import (
	"context"
	"net/http"
)

// Checked says that a change would have been accepted.
type Checked struct {
	Version Version `json:"version" doc:"The version that it was checked against."`
}

// Check returns the refusal that Change would get now, if any, and changes nothing. A read-only token may call it.
func (t *TenantClient) Check(ctx context.Context, edits []Edit) error {
	_, err := fetch[Checked](ctx, t.c, call{method: http.MethodPost, path: t.path + "/changes/check", in: ChangeRequest{Edits: spelledOut(edits)}, onlyReads: true})
	return err
}

// Preview is what a change would do to the traffic that rules allow, that blocks and quarantines deny, and that floating addresses bring.
type Preview struct {
	ETag         string   `json:"etag" doc:"That of the tenant's policy. Make the change with this in If-Match to be sure of its effects on rules and members."`
	Opens        []Effect `json:"opens"`
	Closes       []Effect `json:"closes"`
	Blocks       []string `json:"blocks" doc:"Blocks that would be added, or given another end."`
	Unblocks     []string `json:"unblocks" doc:"Blocks that would be lifted, or would end sooner. Another block may deny the same flows."`
	Replaces     []string `json:"replaces,omitempty" doc:"Rules and blocks that would be given another end or description, each as it now is."`
	Quarantines  []string `json:"quarantines,omitempty" doc:"Quarantines that would begin, a suspension among them."`
	Lifts        []string `json:"lifts,omitempty" doc:"Those that would end. Another may still cut the same VMs off."`
	Attaches     []string `json:"attaches,omitempty" doc:"Floating addresses that would begin to lead to a VM."`
	Detaches     []string `json:"detaches,omitempty" doc:"Those that would cease to."`
	Ranges       []string `json:"ranges,omitempty" doc:"Those that would be added or removed, and what that does to access."`
	AddressLists []string `json:"address_lists,omitempty" doc:"What would become of each list that differs. Opens and closes have the rules that name it."`
	Partial      bool     `json:"partial,omitempty" doc:"The change does more than there is room to list."`
}

// Effect is a line of a Preview. Unless it names a VM or a peer, it is about all the group's members.
type Effect struct {
	Access
	VM   string `json:"vm,omitempty" doc:"This VM gains or loses the rule, because it joins or leaves the group, or a quarantine."`
	Peer string `json:"peer,omitempty" doc:"The rule begins or ceases to match this VM, because that joins or leaves the rule's peer group, or a quarantine."`
}

// Preview is Check, and also says what the change would open and close.
func (t *TenantClient) Preview(ctx context.Context, edits []Edit) (*Preview, error) {
	return fetch[Preview](ctx, t.c, call{method: http.MethodPost, path: t.path + "/changes/preview", in: ChangeRequest{Edits: spelledOut(edits)}, onlyReads: true})
}
