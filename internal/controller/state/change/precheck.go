package change

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

func checkSpecs(specs []model.RuleSpec) *model.Error {
	for i := range specs {
		if err := specs[i].Check(); err != nil {
			return err.Within(fmt.Sprintf("rules[%d]", i))
		}
	}
	return nil
}

// checkName lets a name pass that has the form of an id, since an unnamed VM may be given its own again.
func checkName(name *string) *model.Error {
	if name == nil {
		return nil
	}
	return model.Refusal(model.CleanWord("name", *name))
}

// MaxGroupsListed leaves room for repeats. The quota itself is checked only once every VM's list has been looked up.
const MaxGroupsListed = 4 * model.MaxGroupsPerVM

func checkGroups(refs []model.GroupRef) *model.Error {
	if len(refs) > MaxGroupsListed {
		return model.Refuse(model.CodeQuota, "groups", "the list has %d groups, and no quota lets a VM be in more than %d", len(refs), model.MaxGroupsPerVM)
	}
	for i, ref := range refs {
		if model.TooLong(ref.Name) {
			return ref.Check(fmt.Sprintf("groups[%d]", i))
		}
	}
	return nil
}

// checkLabels compares keys as names are compared.
func checkLabels(labels map[string]string) *model.Error {
	if _, err := cleanLabels(labels); err != nil || len(labels) < 2 {
		return err
	}
	seen := map[string]string{}
	for _, key := range slices.Sorted(maps.Keys(labels)) {
		if other, ok := seen[fold.Text(key)]; ok {
			return model.Refuse(model.CodeInvalid, "labels", "%q and %q are the same key, since letter case does not count; give one of them", model.Shown(other), model.Shown(key))
		}
		seen[fold.Text(key)] = key
	}
	return nil
}

func cleanUserData(data string) (string, *model.Error) {
	switch data = strings.TrimPrefix(data, "\ufeff"); {
	case len(data) > model.MaxUserData:
		return "", model.Refuse(model.CodeInvalid, "user_data", "the user data is %d bytes long; the limit is %d", len(data), model.MaxUserData)
	case !utf8.ValidString(data):
		return "", model.Refuse(model.CodeInvalid, "user_data", "the user data must be UTF-8 text")
	}
	return data, nil
}
