package compile

import (
	"fmt"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func compilePutList(in *client.PutAddressList, out *change.Edit) (err error) {
	if in.Entries == nil {
		return frame.Fail(client.CodeInvalid, "entries", "give all the list's entries; to empty it, give []")
	}
	entries := make([]policy.Prefix, len(in.Entries))
	for i, text := range in.Entries {
		var bad *ruletext.Error
		if entries[i], bad = ruletext.ParseCIDR(text); bad != nil {
			return frame.Fail(client.CodeInvalid, fmt.Sprintf("entries[%d]", i), "%s", bad.Message)
		}
	}
	out.PutList = &change.PutList{Name: ruletext.ListName(in.Name), Entries: policy.NetworksOf(entries...), Description: in.Description, Keeper: in.Keeper, IfAbsent: in.IfAbsent}
	out.IfVersion, err = view.ParseETag(in.IfMatch)
	return err
}

func compileDeleteList(in *client.DeleteAddressList, out *change.Edit) (err error) {
	out.DeleteList = &change.DeleteList{Name: ruletext.ListName(in.Name)}
	out.IfVersion, err = view.ParseETag(in.IfMatch)
	return err
}
