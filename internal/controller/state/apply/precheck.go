package apply

import (
	"cmp"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// maxWholePolicy is the encoded size of a Change with WholePolicy. The log takes no larger command.
const maxWholePolicy = 15 << 20

// Check makes the checks that need no state, so that what fails them takes no room in the log.
// Apply does not call it, so a patch release may make it stricter.
func (c *Command) Check() *model.Error {
	switch {
	case c.Change != nil:
		for i := range c.Change.Edits {
			if err := c.Change.Edits[i].Check(); err != nil {
				err.Edit = i + 1
				return err
			}
		}
		if c.Change.WholePolicy && len(c.Encode()) > maxWholePolicy {
			return model.Refuse(model.CodeInvalid, "file", "the file would alter over %d MiB of groups and rules at once; apply it in two steps", maxWholePolicy>>20)
		}
	case c.DefaultBlocks != nil:
		return c.DefaultBlocks.check()
	case c.CreateToken != nil && c.CreateToken.SignIn != nil:
		if strings.TrimSpace(c.CreateToken.Name) == "" {
			return model.Refuse(model.CodeInvalid, "name", "a sign-in rule needs a name, by which people sign in")
		}
		return model.Refusal(change.CleanName(c.CreateToken.Name, id.ParseAPIToken))
	case c.CreateToken != nil:
		return model.Refusal(model.CleanText("name", c.CreateToken.Name, model.MaxNameLength))
	case c.CreateTenant != nil:
		return cmp.Or(model.Refusal(change.CleanName(c.CreateTenant.Name, id.ParseTenant)), c.CreateTenant.Labels.Check())
	case c.LabelTenant != nil:
		return c.LabelTenant.Labels.Check()
	case c.EnrolHost != nil:
		return cmp.Or(model.Refusal(change.CleanName(c.EnrolHost.Name, id.ParseHost)), model.Refusal(model.CleanText("rack", c.EnrolHost.Rack, model.MaxNameLength)), model.Refusal(model.CleanZone(c.EnrolHost.Zone)))
	case c.UpdateHost != nil:
		return model.Refusal(model.CleanZone(c.UpdateHost.Zone))
	case c.UpdateController != nil:
		return model.Refusal(model.CleanZone(c.UpdateController.Zone))
	case c.PutController != nil:
		return cmp.Or(model.Refusal(model.CleanWord("name", c.PutController.Name)), model.Refusal(model.CleanZone(c.PutController.Zone)))
	case c.CreateSnapshot != nil:
		return c.CreateSnapshot.check()
	case c.DeleteSnapshot != nil:
		return c.DeleteSnapshot.Snapshot.Check()
	case c.DefaultLimits != nil:
		return c.DefaultLimits.Check()
	case c.SetRepository != nil:
		return model.Refusal(cleanLocation(c.SetRepository.Location))
	case c.AddImage != nil:
		return cmp.Or(model.Refusal(model.CleanWord("name", c.AddImage.Name)), model.Refusal(model.CleanText("url", c.AddImage.URL, maxURLLength)))
	case c.RemoveImage != nil && model.TooLong(c.RemoveImage.Name):
		return change.NoImage(c.RemoveImage.Name)
	}
	return nil
}
