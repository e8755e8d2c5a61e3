package vms

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// labelFilter has one term for each label parameter. A VM must meet them all.
type labelFilter []labelTerm

// labelTerm reads "tier=web,env" as two labels, and also as one label whose value has a comma.
type labelTerm struct {
	whole wantedLabel
	parts []wantedLabel // none if the text has no comma, or can only be one label
}

type wantedLabel struct {
	key, value string // the key is folded
	hasValue   bool
}

func parseWantedLabel(text string) wantedLabel {
	key, value, hasValue := strings.Cut(text, "=")
	return wantedLabel{fold.Text(key), strings.TrimSpace(value), hasValue}
}

// parseLabelFilter counts labels however they are spelled, since each costs a look at every VM of a page.
func parseLabelFilter(params []string) (filter labelFilter, _ error) {
	count := 0
	for _, text := range params {
		term, parts := labelTerm{whole: parseWantedLabel(text)}, strings.Count(text, ",")+1
		if parts > model.MaxLabels && term.whole.hasValue && !strings.Contains(term.whole.key, ",") && len(term.whole.value) <= model.MaxTextLength {
			parts = 1 // no VM has so many labels, but one may have this value
		}
		count += parts
		if count > model.MaxLabels {
			return nil, frame.Fail(client.CodeInvalid, "label", "a VM has at most %d labels, so ask for no more than that", model.MaxLabels)
		}
		if parts > 1 {
			for part := range strings.SplitSeq(text, ",") {
				term.parts = append(term.parts, parseWantedLabel(part))
			}
		}
		filter = append(filter, term)
	}
	return filter, nil
}

func (f labelFilter) keeps(v *model.VM) bool {
	lacks := func(l wantedLabel) bool { return !l.isOn(v) }
	return !slices.ContainsFunc(f, func(t labelTerm) bool {
		return lacks(t.whole) && (t.parts == nil || slices.ContainsFunc(t.parts, lacks))
	})
}

// isOn matches as names are matched. Keys are ASCII, so those of other lengths differ.
func (l wantedLabel) isOn(v *model.VM) bool {
	for key, value := range v.Labels {
		if len(key) == len(l.key) && strings.EqualFold(key, l.key) && (!l.hasValue || strings.EqualFold(value, l.value)) {
			return true
		}
	}
	return false
}
