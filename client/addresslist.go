package client

import (
	"context"
	"iter"
	"net/url"
)

// AddressList is a tenant's name for some outside networks. A rule names it by PeerList, and counts once however long it is.
type AddressList struct {
	Name        string   `json:"name"`
	Description string   `json:"description,omitempty"`
	Keeper      string   `json:"keeper,omitempty"`
	Size        int      `json:"size" doc:"How many entries it has."`
	Entries     []string `json:"entries,omitzero" doc:"Networks, in order. A page of lists leaves them out."`
	UsedBy      []string `json:"used_by" doc:"The names of the groups whose rules name it."`
	Pending     bool     `json:"pending,omitempty" doc:"Its last change is not yet enforced on every host."`
	ETag        string   `json:"etag" doc:"For If-Match on this list's routes."`
}

// AddressListSpec is all that a list is to have.
type AddressListSpec struct {
	Entries     []string `json:"entries" doc:"IPv4 addresses and networks, which replace all that the list has. It may be []. They match only the outside, and never the tenant's VMs."`
	Description *string  `json:"description,omitempty" doc:"Absent keeps the one that the list has."`
	Keeper      *string  `json:"keeper,omitempty" doc:"A word by which a program knows the lists that are its own. Absent keeps the one that the list has."`
	IfAbsent    bool     `json:"if_absent,omitempty" doc:"Refuse the change with name_taken if the list exists."`
}

// PutAddressList makes a list, or swaps its entries. An address that both the old and the new entries hold loses no packet.
type PutAddressList struct {
	Name    string `json:"name"`
	IfMatch string `json:"if_match,omitempty" doc:"The list's etag. The change is refused if the list has changed since."`
	AddressListSpec
}

// DeleteAddressList deletes a list that no rule names by the end of the change.
type DeleteAddressList struct {
	Name    string `json:"name"`
	IfMatch string `json:"if_match,omitempty" doc:"The list's etag. The change is refused if the list has changed since."`
}

// EntryCounts say what a put did to a list.
type EntryCounts struct {
	Added   int `json:"added"`
	Removed int `json:"removed"`
}

// ListChange is how a write changes an address list.
type ListChange struct {
	Name    string   `json:"name"`
	Added   []string `json:"added,omitempty" doc:"Entries."`
	Removed []string `json:"removed,omitempty" doc:"Entries."`
}

// AddressLists lists the tenant's, without their entries. If an address is given, it lists only those that hold it.
func (t *TenantClient) AddressLists(ctx context.Context, address string) iter.Seq2[AddressList, error] {
	return list[AddressList](ctx, t.c, t.path+"/address-lists", url.Values{"address": {address}})
}

// AddressList reads one, with its entries.
func (t *TenantClient) AddressList(ctx context.Context, name string) (*AddressList, error) {
	return get[AddressList](ctx, t.c, t.path+"/address-lists"+segment(name))
}

// PutAddressList returns once no packet passes by an entry that has left the list, and every new entry is open.
func (t *TenantClient) PutAddressList(ctx context.Context, name string, spec AddressListSpec, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{PutAddressList: &PutAddressList{Name: name, AddressListSpec: spec}}}, opts...)
}

// DeleteAddressList deletes a list that no rule names.
func (t *TenantClient) DeleteAddressList(ctx context.Context, name string, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{DeleteAddressList: &DeleteAddressList{Name: name}}}, opts...)
}
