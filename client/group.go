package client

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"iter"
	"net/http"
	"time"
)

// Direction says which way a flow's first packet goes, as the group's members see it.
type Direction string

// The directions.
const (
	Ingress Direction = "ingress"
	Egress  Direction = "egress"
)

// Protocol is "tcp", "udp", "icmp", "any" or an IP protocol number.
type Protocol string

// The protocols that have names.
const (
	TCP  Protocol = "tcp"
	UDP  Protocol = "udp"
	ICMP Protocol = "icmp"
	Any  Protocol = "any"
)

// Ports is one port, "443", or an inclusive range, "8000-8999".
type Ports string

// UnmarshalJSON takes 6 as well as "6".
func (p *Protocol) UnmarshalJSON(b []byte) error { return textOrNumber(b, (*string)(p)) }

// UnmarshalJSON takes 443 as well as "443". It refuses "", which is more often
// a script's unset variable than a wish to open every port.
func (p *Ports) UnmarshalJSON(b []byte) error {
	if string(b) == `""` {
		return errors.New(`"ports" is empty: give a port or a range, or leave the field out to mean all ports`)
	}
	return textOrNumber(b, (*string)(p))
}

func textOrNumber(b []byte, text *string) error {
	if len(b) > 0 && (b[0] == '-' || '0' <= b[0] && b[0] <= '9') {
		*text = string(b)
		return nil
	}
	// A second decoder would go deep enough to double the stack of every request that has a rule.
	if len(b) > 1 && b[0] == '"' && b[len(b)-1] == '"' && !bytes.ContainsRune(b, '\\') {
		*text = string(b[1 : len(b)-1])
		return nil
	}
	return json.Unmarshal(b, text)
}

// Service is something of the cloud's own that a rule can let VMs call.
type Service string

// ServiceAPI is this API, for which a VM has the endpoint 169.254.1.1:443.
const ServiceAPI Service = "api"

// Rule allows flows between a group's members and a peer: one of CIDR, PeerGroup, PeerList, PeerDNS and PeerService.
type Rule struct {
	ID        RuleID    `json:"id,omitempty" doc:"Ignored in requests, so a rule that was read can be sent back."`
	Direction Direction `json:"direction" enum:"ingress,egress"`
	Protocol  Protocol  `json:"protocol" doc:"tcp, udp, icmp, any, or an IP protocol number." example:"tcp"`
	Ports     Ports     `json:"ports,omitempty" doc:"For tcp and udp: a port or a range. Absent means all." example:"8000-8999"`
	ICMPType  *int      `json:"icmp_type,omitempty" doc:"For icmp. Absent means all; 0 is echo reply."`
	ICMPCode  *int      `json:"icmp_code,omitempty" doc:"With icmp_type. Absent means all."`
	CIDR      string    `json:"cidr,omitempty" example:"192.0.2.0/24"`
	PeerGroup GroupID   `json:"peer_group,omitempty" doc:"A group of the same tenant."`
	PeerName  string    `json:"peer_name,omitempty" doc:"The peer group's present name. Ignored in requests."`
	PeerList  string    `json:"peer_list,omitempty" doc:"The name of an address list of the same tenant."`
	PeerDNS   string    `json:"peer_dns,omitempty" doc:"For egress: a DNS name, or *. and a name for all those beneath it." example:"*.pypi.org"`

	PeerService Service `json:"peer_service,omitempty" enum:"api" doc:"For egress on tcp/443: this API, which VMs call at 169.254.1.1. No other peer includes it."`

	Description *string `json:"description,omitempty" doc:"No part of the rule's identity. Adding a rule that exists sets this, unless it is absent."`
	// Term is no part of its identity either. Adding a rule that exists sets it, so one that is added with none no longer expires.
	Term
}

// Group is a security group.
type Group struct {
	ID          GroupID   `json:"id"`
	Name        string    `json:"name"`
	Description string    `json:"description,omitempty"`
	Rules       []Rule    `json:"rules" doc:"All that it allows: the union of its rule sets."`
	RuleSets    []RuleSet `json:"rule_sets,omitempty" doc:"Absent while it has only its own set."`
	Members     int       `json:"members"`
	ETag        string    `json:"etag" doc:"For If-Match on this group's routes."`
}

// GroupSpec describes a new group.
type GroupSpec struct {
	Name        string `json:"name"`
	Description string `json:"description,omitempty"`
	Rules       []Rule `json:"rules,omitempty"`
}

// GroupPatch alters the fields that are set.
type GroupPatch struct {
	Name        *string `json:"name,omitempty"`
	Description *string `json:"description,omitempty"`
	Rules       *[]Rule `json:"rules,omitempty" doc:"Replaces all the group's rules. Those that stay remain in their rule sets, and a flow that both lists allow loses no packet."`
}

// Groups lists the tenant's groups, with their rules.
func (t *TenantClient) Groups(ctx context.Context) iter.Seq2[Group, error] {
	return list[Group](ctx, t.c, t.path+"/groups", nil)
}

// Group reads one group.
func (t *TenantClient) Group(ctx context.Context, group GroupID) (*Group, error) {
	return get[Group](ctx, t.c, t.path+"/groups"+segment(group))
}

// Members lists a group's VMs.
func (t *TenantClient) Members(ctx context.Context, group GroupID) iter.Seq2[VM, error] {
	return list[VM](ctx, t.c, t.path+"/groups"+segment(group)+"/members", nil)
}

// CreateGroup makes a group. Its id is in Results[0].Group.
func (t *TenantClient) CreateGroup(ctx context.Context, spec GroupSpec, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{CreateGroup: &spec}}, opts...)
}

// DeleteGroup deletes a group that no other group's rule refers to.
func (t *TenantClient) DeleteGroup(ctx context.Context, group GroupID, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{DeleteGroup: group}}, opts...)
}

// AddRule adds a rule. Its id is in Results[0].Rule.
func (t *TenantClient) AddRule(ctx context.Context, group GroupID, rule Rule, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{AddRule: &AddRule{Group: group, Rule: rule}}}, opts...)
}

// RemoveRule revokes a rule. Once that is enforced, established flows that relied on it pass no packet.
func (t *TenantClient) RemoveRule(ctx context.Context, group GroupID, rule RuleID, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{RemoveRule: &RemoveRule{Group: group, ID: rule}}}, opts...)
}

// AddMember puts a VM in a group.
func (t *TenantClient) AddMember(ctx context.Context, group GroupID, vm VMID, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{AddMember: &Member{Group: group, VM: vm}}}, opts...)
}

// RemoveMember takes a VM out of a group.
func (t *TenantClient) RemoveMember(ctx context.Context, group GroupID, vm VMID, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{RemoveMember: &Member{Group: group, VM: vm}}}, opts...)
}

// Policy is all of a tenant's groups, rules and address lists, as a file that Apply takes.
type Policy struct {
	File string `json:"file" doc:"YAML."`
	ETag string `json:"etag" doc:"For If-Match."`
}

// ApplyRequest holds a policy file.
type ApplyRequest struct {
	File        string `json:"file" doc:"YAML or JSON."`
	CoverOwnVMs bool   `json:"cover_own_vms,omitempty" doc:"Let its blocks have networks in which the tenant's own VMs get their addresses."`
}

// Plan is what applying a file would do.
type Plan struct {
	ETag         string   `json:"etag" doc:"Apply with this in If-Match to be sure of getting this plan."`
	Creates      []string `json:"creates" doc:"Names of groups."`
	Deletes      []string `json:"deletes" doc:"Names of groups."`
	Opens        []Access `json:"opens"`
	Closes       []Access `json:"closes"`
	Blocks       []string `json:"blocks,omitempty" doc:"Blocks that would be added, or given another end."`
	Unblocks     []string `json:"unblocks,omitempty" doc:"Blocks that the tenant's own set would lose, or that would end sooner."`
	Replaces     []string `json:"replaces,omitempty" doc:"Rules and blocks that would be given another end or description, each as it now is."`
	Ranges       []string `json:"ranges,omitempty" doc:"Those that would be added or removed, and what that does to access."`
	AddressLists []string `json:"address_lists,omitempty" doc:"What would become of each list that differs. Opens and closes have the rules that name it."`
	Edits        int      `json:"edits" doc:"Zero if the tenant already matches the file."`
}

// Access is traffic that a group's rules would begin or cease to allow.
type Access struct {
	Group   string    `json:"group"`
	Members int       `json:"members"`
	Rule    string    `json:"rule" example:"ingress tcp/443 from 0.0.0.0/0"`
	From    time.Time `json:"from,omitzero" doc:"If only the rule's end changes, the time from which that makes a difference."`

	Addresses     []string `json:"addresses,omitempty" doc:"If the rule's address list changes, the first of the networks that make the difference."`
	MoreAddresses int      `json:"more_addresses,omitempty" doc:"How many more of those there are."`
}

// policyTime is how long a whole policy may take to send and to work on. With less, a slow link or
// controller would have every attempt end early, and be refused while the last one still runs.
const policyTime = 30 * time.Second

// Export returns the tenant's groups and rules as a file.
func (t *TenantClient) Export(ctx context.Context) (*Policy, error) {
	return fetch[Policy](ctx, t.c, call{method: http.MethodGet, path: t.path + "/policy", slow: policyTime})
}

// Plan says what Apply would do, and changes nothing. Of the options, only CoverOwnVMs counts.
func (t *TenantClient) Plan(ctx context.Context, file string, opts ...WriteOption) (*Plan, error) {
	return fetch[Plan](ctx, t.c, call{method: http.MethodPost, path: t.path + "/policy/plan", in: ApplyRequest{file, optionsOf(opts).coverOwnVMs}, onlyReads: true, slow: policyTime})
}

// Apply makes the tenant's groups and rules match a file, as one change.
func (t *TenantClient) Apply(ctx context.Context, file string, opts ...WriteOption) (*Change, error) {
	return t.c.write(ctx, call{method: http.MethodPut, path: t.path + "/policy", in: ApplyRequest{file, optionsOf(opts).coverOwnVMs}, slow: policyTime}, opts)
}
