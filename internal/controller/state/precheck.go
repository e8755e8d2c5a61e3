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
// Apply does not call it, and so it may refuse what earlier releases logged.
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
	case c.CreateToken != nil:
		return refusal(cleanText("name", c.CreateToken.Name, MaxNameLength))
	case c.CreateTenant != nil:
		return refusal(cleanName(c.CreateTenant.Name, id.ParseTenant))
	case c.EnrolHost != nil:
		return cmp.Or(refusal(cleanName(c.EnrolHost.Name, id.ParseHost)), refusal(cleanText("rack", c.EnrolHost.Rack, MaxNameLength)))
	case c.PutController != nil:
		return refusal(cleanWord("name", c.PutController.Name))
	case c.AddImage != nil:
		return cmp.Or(refusal(cleanWord("name", c.AddImage.Name)), refusal(cleanText("url", c.AddImage.URL, maxURLLength)))
	case c.RemoveImage != nil && tooLong(c.RemoveImage.Name):
		return noImage(c.RemoveImage.Name)
	}
	return nil
}

func refusal[T any](_ T, err *Error) *Error { return err }

func tooLong(name string) bool { return len(strings.TrimSpace(name)) > MaxNameLength }

func (e *Edit) check() *Error {
	switch {
	case e.CreateGroup != nil:
		g := e.CreateGroup
		return cmp.Or(refusal(cleanEndName(g.Name, id.ParseGroup)), checkText("description", &g.Description), checkSpecs(g.Rules))
	case e.UpdateGroup != nil:
		u := e.UpdateGroup
		return cmp.Or(u.Group.check("group"), checkText("description", u.Description), checkName(u.Name))
	case e.DeleteGroup != nil:
		return e.DeleteGroup.check("group")
	case e.AddRule != nil:
		return cmp.Or(e.AddRule.Group.check("group"), e.AddRule.Rule.check().within("rule"))
	case e.RemoveRule != nil:
		return cmp.Or(e.RemoveRule.Group.check("group"), e.RemoveRule.Rule.check().within("rule"))
	case e.SetRules != nil:
		return cmp.Or(e.SetRules.Group.check("group"), checkText("rules_owner", e.SetRules.Owner), checkSpecs(e.SetRules.Rules))
	case e.AddMember != nil, e.RemoveMember != nil:
		m := cmp.Or(e.AddMember, e.RemoveMember)
		return cmp.Or(m.Group.check("group"), m.VM.check())
	case e.CreateVM != nil:
		return e.CreateVM.check()
	case e.UpdateVM != nil:
		return e.UpdateVM.check()
	case e.MoveVM != nil:
		return e.MoveVM.VM.check()
	case e.Cut != nil:
		return cmp.Or(e.Cut.VM.check(), checkText("reason", &e.Cut.Reason))
	case e.Lift != nil:
		return e.Lift.VM.check()
	case e.Take != nil:
		return e.Take.VM.check()
	case e.Attach != nil:
		return e.Attach.VM.check()
	}
	return cmp.Or(e.StartVM, e.StopVM, e.RebootVM, e.DeleteVM).check()
}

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

func checkGroups(refs []GroupRef) *Error {
	for i, ref := range refs {
		if tooLong(ref.Name) {
			return ref.check(fmt.Sprintf("groups[%d]", i))
		}
	}
	return nil
}

func (c *CreateVM) check() *Error {
	if strings.TrimSpace(c.Name) != "" {
		if err := checkName(&c.Name); err != nil {
			return err
		}
	}
	if tooLong(c.Image) {
		return noImage(c.Image)
	}
	return cmp.Or(refusal(cleanUserData(c.UserData)), checkLabels(c.Labels), refusal(cleanSSHKeys(c.SSHKeys)),
		checkGroups(c.Groups), c.Size.or(DefaultSize()).check())
}

func (u *UpdateVM) check() *Error {
	err := cmp.Or(u.VM.check(), checkName(u.Name), checkLabels(u.SetLabels))
	if u.Labels != nil {
		err = cmp.Or(err, checkLabels(*u.Labels))
	}
	if u.Groups != nil {
		err = cmp.Or(err, checkGroups(*u.Groups))
	}
	if slices.ContainsFunc(u.RemoveLabels, tooLong) {
		err = cmp.Or(err, refuse(CodeInvalid, "remove_labels", "a label's key has at most %d characters", MaxNameLength))
	}
	return err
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
