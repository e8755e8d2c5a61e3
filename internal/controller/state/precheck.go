package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// maxWholePolicy is the encoded size of a Change with WholePolicy. The log takes no larger command.
const maxWholePolicy = 15 << 20

// Check makes the checks that need no state, so that what fails them takes no room in the log.
// Apply does not call it, so a patch release may make it stricter.
func (c *Command) Check() *Error {
	switch {
	case c.Change != nil:
		for i := range c.Change.Edits {
			if err := c.Change.Edits[i].check(); err != nil {
				err.Edit = i + 1
				return err
			}
		}
		if c.Change.WholePolicy && len(c.Encode()) > maxWholePolicy {
			return refuse(CodeInvalid, "file", "the file would alter over %d MiB of groups and rules at once; apply it in two steps", maxWholePolicy>>20)
		}
	case c.DefaultBlocks != nil:
		return c.DefaultBlocks.check()
	case c.CreateToken != nil:
		return refusal(cleanText("name", c.CreateToken.Name, MaxNameLength))
	case c.CreateTenant != nil:
		return refusal(cleanName(c.CreateTenant.Name, id.ParseTenant))
	case c.EnrolHost != nil:
		return cmp.Or(refusal(cleanName(c.EnrolHost.Name, id.ParseHost)), refusal(cleanText("rack", c.EnrolHost.Rack, MaxNameLength)), refusal(cleanZone(c.EnrolHost.Zone)))
	case c.UpdateHost != nil:
		return refusal(cleanZone(c.UpdateHost.Zone))
	case c.UpdateController != nil:
		return refusal(cleanZone(c.UpdateController.Zone))
	case c.PutController != nil:
		return cmp.Or(refusal(cleanWord("name", c.PutController.Name)), refusal(cleanZone(c.PutController.Zone)))
	case c.CreateSnapshot != nil:
		return c.CreateSnapshot.check()
	case c.DeleteSnapshot != nil:
		return c.DeleteSnapshot.Snapshot.check()
	case c.DefaultLimits != nil:
		return c.DefaultLimits.check()
	case c.SetRepository != nil:
		return refusal(cleanLocation(c.SetRepository.Location))
	case c.AddImage != nil:
		return cmp.Or(refusal(cleanWord("name", c.AddImage.Name)), refusal(cleanText("url", c.AddImage.URL, maxURLLength)))
	case c.RemoveImage != nil && tooLong(c.RemoveImage.Name):
		return noImage(c.RemoveImage.Name)
	}
	return nil
}

func refusal[T any](_ T, err *Error) *Error { return err }

func tooLong(name string) bool { return len(strings.TrimSpace(name)) > MaxNameLength }

func (r GroupRef) check(field string) *Error {
	if tooLong(r.Name) {
		return missing(field, "group", r.ID, r.Name)
	}
	return nil
}

func (r *VMRef) check() *Error {
	if r != nil && tooLong(r.Name) {
		return missing("vm", "VM", r.ID, r.Name)
	}
	return nil
}

func (r *RuleSpec) check() *Error {
	if r == nil {
		return nil
	}
	return cmp.Or(GroupRef{Name: r.PeerName}.check("peer"), checkText("description", r.Description))
}

func checkSpecs(specs []RuleSpec) *Error {
	for i := range specs {
		if err := specs[i].check(); err != nil {
			return err.within(fmt.Sprintf("rules[%d]", i))
		}
	}
	return nil
}

func checkText(field string, text *string) *Error {
	if text == nil {
		return nil
	}
	return refusal(cleanText(field, *text, MaxTextLength))
}

// checkName lets a name pass that has the form of an id, since an unnamed VM may be given its own again.
func checkName(name *string) *Error {
	if name == nil {
		return nil
	}
	return refusal(cleanWord("name", *name))
}

// maxGroupsListed leaves room for repeats. The quota itself is checked only once every VM's list has been looked up.
const maxGroupsListed = 4 * MaxGroupsPerVM

func checkGroups(refs []GroupRef) *Error {
	if len(refs) > maxGroupsListed {
		return refuse(CodeQuota, "groups", "the list has %d groups, and no quota lets a VM be in more than %d", len(refs), MaxGroupsPerVM)
	}
	for i, ref := range refs {
		if tooLong(ref.Name) {
			return ref.check(fmt.Sprintf("groups[%d]", i))
		}
	}
	return nil
}

// checkLabels compares keys as names are compared.
func checkLabels(labels map[string]string) *Error {
	if _, err := cleanLabels(labels); err != nil || len(labels) < 2 {
		return err
	}
	seen := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		if other, ok := seen[fold.Text(key)]; ok {
			return refuse(CodeInvalid, "labels", "%q and %q are the same key, since letter case does not count; give one of them", shown(other), shown(key))
		}
		seen[fold.Text(key)] = key
	}
	return nil
}

func cleanUserData(data string) (string, *Error) {
	switch data = strings.TrimPrefix(data, "\ufeff"); {
	case len(data) > MaxUserData:
		return "", refuse(CodeInvalid, "user_data", "the user data is %d bytes long; the limit is %d", len(data), MaxUserData)
	case !utf8.ValidString(data):
		return "", refuse(CodeInvalid, "user_data", "the user data must be UTF-8 text")
	}
	return data, nil
}
