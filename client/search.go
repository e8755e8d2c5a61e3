package client

import (
	"context"
	"net/url"
)

// Kind is a kind of thing that a search finds.
type Kind string

// The kinds.
const (
	KindTenant Kind = "tenant"
	KindHost   Kind = "host"
	KindVM     Kind = "vm"
	KindGroup  Kind = "group"
	// KindFloating is a floating address that is detached. One that is attached finds its VM.
	KindFloating Kind = "floating_address"
)

// Found is the answer to a search.
type Found struct {
	Items []Hit `json:"items" doc:"Exact matches first."`
	More  bool  `json:"more,omitempty" doc:"Further things match: search for more of the name, or for TENANT/NAME."`
}

// Hit is one thing that a search found.
type Hit struct {
	Kind       Kind     `json:"kind"`
	ID         string   `json:"id"`
	Name       string   `json:"name"`
	Tenant     TenantID `json:"tenant,omitempty" doc:"Its owner."`
	TenantName string   `json:"tenant_name,omitempty"`
	Address    string   `json:"address,omitempty"`
}

// Search finds what the caller may see by its address, its id, or the start of its name.
// "TENANT/TEXT" keeps the search to one tenant.
func (c *Client) Search(ctx context.Context, text string) (*Found, error) {
	return get[Found](ctx, c, withQuery("/v1/search", url.Values{"q": {text}}))
}
