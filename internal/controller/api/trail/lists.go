package trail

import (
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func (all *details) list(c *model.ListChange) {
	action, verb := "update_address_list", "update"
	if c.Created {
		action, verb = "create_address_list", "create"
	} else if c.Deleted {
		action, verb = "delete_address_list", "delete"
	}
	change := &client.ListChange{Name: c.Name, Added: ruletext.DescribeEntries(c.Added), Removed: ruletext.DescribeEntries(c.Removed)}
	var did []string
	if n := len(change.Removed); n > 0 {
		did = append(did, "remove "+model.ListNames(change.Removed, n))
	}
	if n := len(change.Added); n > 0 {
		did = append(did, "add "+model.ListNames(change.Added, n))
	}
	about := client.AuditDetail{AddressList: change}
	if did != nil || c.Created || c.Deleted {
		all.add(about, action, "%s", strings.TrimSuffix(verb+" address list "+c.Name+": "+strings.Join(did, ", and "), ": "))
	}
	about.AddressList = &client.ListChange{Name: c.Name}
	if c.Description != nil {
		all.add(about, "update_address_list", "describe address list %s as %q", c.Name, *c.Description)
	}
	if c.Keeper != nil {
		all.add(about, "update_address_list", "give address list %s the keeper %q", c.Name, *c.Keeper)
	}
}
