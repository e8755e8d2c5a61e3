package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"time"
)

// Both is the direction of a block that denies a flow whichever end opened it. No rule has it.
const Both Direction = "both"

// Block denies flows between some addresses and all of a tenant's VMs, whatever the rules say.
type Block struct {
	CIDR      string    `json:"cidr" doc:"An address or a network. 0.0.0.0/0 means anywhere, the tenant's other VMs too." example:"198.51.100.7"`
	Direction Direction `json:"direction,omitempty" enum:"ingress,egress,both" doc:"Who opens the flow, as a VM sees it. Absent means both."`
	Protocol  Protocol  `json:"protocol,omitempty" doc:"As in a rule. Absent means any."`
	Ports     Ports     `json:"ports,omitempty" doc:"As in a rule."`
	ICMPType  *int      `json:"icmp_type,omitempty"`
	ICMPCode  *int      `json:"icmp_code,omitempty"`

	Description *string `json:"description,omitempty" doc:"The tenant sees that of the operator's blocks too. Adding a block that exists sets this, unless it is absent."`
	Term

	By      Role      `json:"by,omitempty" enum:"tenant,operator" doc:"A tenant cannot lift the operator's. Ignored in requests, as are set, since and pending."`
	Set     RuleSetID `json:"set,omitempty"`
	Since   time.Time `json:"since,omitzero"`
	Pending bool      `json:"pending,omitempty" doc:"It is not yet enforced on every host, so packets may still pass."`
}

// Term says when a rule or a block ends. With neither field set, it never does.
type Term struct {
	Expires    time.Time `json:"expires,omitzero" doc:"When it ends. In a list that replaces another, an entry whose time has passed counts as not listed."`
	TTLSeconds *int      `json:"ttl_seconds,omitempty" doc:"In a request, in place of expires: how long it lasts from the commit."`
}

// For is a term that begins with the commit. It is cut to whole seconds.
func For(ttl time.Duration) Term { return Term{TTLSeconds: new(int(ttl / time.Second))} }

// BlockList is some blocks of one owner's set. The union of all sets is blocked.
type BlockList struct {
	Blocks []Block   `json:"blocks"`
	By     Role      `json:"by,omitempty" enum:"tenant,operator" doc:"Whose blocks they are. Absent means the token's role."`
	Set    RuleSetID `json:"set,omitempty" doc:"A word that its maker chooses. Absent means own or, in a removal, all of the owner's sets."`

	CoverOwnVMs bool `json:"cover_own_vms,omitempty" doc:"Also take networks in which the tenant's own VMs get their addresses. Without this, a list that would cut them off from each other is refused."`
}

// AddBlocks is a revocation. A block that the set has already keeps the later of the two ends.
type AddBlocks struct {
	BlockList
	Shorten bool `json:"shorten,omitempty" doc:"Give a block that exists the new end, even if that is earlier."`
}

// RemoveBlocks lifts blocks, which it names by their addresses, direction and traffic. It is a grant.
type RemoveBlocks struct {
	BlockList
	IfPresent bool `json:"if_present,omitempty" doc:"Pass over those that the owner does not have, instead of refusing the change."`
}

// BlockCounts say what an edit of blocks did.
type BlockCounts struct {
	Added      int `json:"added"`
	Removed    int `json:"removed"`
	Outlasting int `json:"outlasting" doc:"Those that an addition left their later end, and those that another set or owner still has after a removal."`
}

// BlockFilter picks the blocks that have all of its fields that are set.
type BlockFilter struct {
	// Address lies within the block.
	Address string
	By      Role
	Set     RuleSetID
}

// DefaultBlocks are given to each new tenant, as the operator's.
type DefaultBlocks struct {
	Blocks      []Block `json:"blocks"`
	CoverOwnVMs bool    `json:"cover_own_vms,omitempty" doc:"In an addition: also take networks in which VMs get their addresses."`
}

// CoverOwnVMs is BlockList.CoverOwnVMs for Plan, Apply and AddDefaultBlocks.
func CoverOwnVMs() WriteOption { return func(o *writeOptions) { o.coverOwnVMs = true } }

// Blocks lists the tenant's blocks and the operator's, by address.
func (t *TenantClient) Blocks(ctx context.Context, f BlockFilter) iter.Seq2[Block, error] {
	return list[Block](ctx, t.c, t.path+"/blocks", url.Values{"address": {f.Address}, "by": {string(f.By)}, "set": {string(f.Set)}})
}

// AddBlocks returns once no packet of the blocked flows passes, not even in an open connection.
func (t *TenantClient) AddBlocks(ctx context.Context, l BlockList, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{AddBlocks: &AddBlocks{BlockList: l}}}, opts...)
}

// RemoveBlocks lifts blocks that the owner has.
func (t *TenantClient) RemoveBlocks(ctx context.Context, l BlockList, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{RemoveBlocks: &RemoveBlocks{BlockList: l}}}, opts...)
}

// SetBlocks makes the list all that its set has. What both the old and the new list block stays blocked throughout.
func (t *TenantClient) SetBlocks(ctx context.Context, l BlockList, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{SetBlocks: &l}}, opts...)
}

// DefaultBlocks reads those that new tenants get.
func (c *Client) DefaultBlocks(ctx context.Context) (*DefaultBlocks, error) {
	return get[DefaultBlocks](ctx, c, "/v1/default-blocks")
}

// AddDefaultBlocks changes no tenant that exists.
func (c *Client) AddDefaultBlocks(ctx context.Context, blocks []Block, opts ...WriteOption) (*Change, error) {
	return c.write(ctx, call{method: http.MethodPost, path: "/v1/default-blocks", in: DefaultBlocks{blocks, optionsOf(opts).coverOwnVMs}}, opts)
}

// RemoveDefaultBlocks changes no tenant that exists.
func (c *Client) RemoveDefaultBlocks(ctx context.Context, blocks []Block, opts ...WriteOption) (*Change, error) {
	return c.write(ctx, call{method: http.MethodPost, path: "/v1/default-blocks/remove", in: DefaultBlocks{Blocks: blocks}}, opts)
}
