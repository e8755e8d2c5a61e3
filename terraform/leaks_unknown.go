package main

import (
	"cmp"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// A plan is not told what an unknown id refers to, and an apply is not told of the changes that are yet to come. So neither can judge such an id alone.
// A plan may take it for that of a new group or VM, if it pins how many of the resource's references are to others. The apply plans the resource again
// before it writes, with every value known, and Terraform stops there if that number has changed. An id that is not pinned so is judged as any.

// referent is a kind of object whose id a plan may not know.
type referent string

const (
	aGroup referent = "group"
	aVM    referent = "vm"
)

// newObjects has what this run knows of the groups and VMs that it makes.
type newObjects struct {
	// made has their ids, and the names that were drawn for them.
	made newNames
	// awaited has each referent of which a new one is planned. muddled has each for which a resource is planned that gives another unknown reference.
	awaited, muddled newNames
}

func newObjectsOf(tenant string) newObjects {
	return newObjects{newNamesOf(tenant, "made"), newNamesOf(tenant, "awaited"), newNamesOf(tenant, "muddled")}
}

// noteMade reports no failure, which would taint the resource. An object that is not noted counts as old, so the apply stops at its first use.
func (n newObjects) noteMade(ref string) { _ = n.made.write(n.made.file(ref), nil) }

func (n newObjects) noteChange(edits []client.Edit, results []client.EditResult) {
	for i, result := range results {
		switch {
		case edits[i].CreateGroup != nil:
			n.noteMade(string(result.Group))
		case edits[i].CreateVM != nil:
			n.noteMade(string(result.VM))
		}
	}
}

// notePlanned comes before the plan of any resource that refers to this one.
func (n newObjects) notePlanned(m any) error {
	var of referent
	var isNew, muddles bool
	switch m := m.(type) {
	case *group:
		of, isNew, muddles = aGroup, m.ID.IsUnknown(), m.Name.IsUnknown() && (m.NamePrefix.IsNull() || !m.ID.IsUnknown())
	case *vm:
		of, isNew, muddles = aVM, m.ID.IsUnknown(), m.Name.IsUnknown()
	case *groupPolicy:
		of, muddles = aGroup, m.Groups.IsUnknown()
		for name, id := range m.GroupIDs.Elements() {
			if id.IsUnknown() {
				isNew, muddles = true, muddles || fold.Text(name) == defaultGroup || len(m.TakenOver.Elements()) > 0
			}
		}
	}
	switch {
	case muddles:
		return n.muddled.write(n.muddled.file(string(of)), nil)
	case isNew:
		return n.awaited.write(n.awaited.file(string(of)), nil)
	}
	return nil
}

// references are the groups or the VMs that a resource's step is about.
type references struct {
	to referent
	// known has each that is known, after its place in the resource.
	known [][2]string
	// unknown says that some are not known yet, and uncounted that even their number is not.
	unknown, uncounted bool
}

func (r *references) add(place string, values ...attr.Value) {
	for _, value := range values {
		if text, _ := value.(types.String); text.IsUnknown() {
			r.unknown = true
		} else if !text.IsNull() {
			r.known = append(r.known, [2]string{place, text.ValueString()})
		}
	}
}

func (r *references) addSet(place string, set types.Set) {
	r.uncounted = r.uncounted || set.IsUnknown()
	r.add(place, set.Elements()...)
}

func referencesOf(m any) (r references) {
	switch m := m.(type) {
	case *vm:
		r.to = aGroup
		r.addSet("", m.Groups)
	case *ruleSet:
		r.to = aGroup
		r.add("", m.Group)
	case *floatingAddress:
		r.to = aVM
		r.add("", m.VM)
	case *groupPolicy:
		r.to, r.uncounted = aVM, m.Groups.IsUnknown()
		for key, g := range m.groups() {
			r.addSet(key, g.members)
		}
	}
	slices.SortFunc(r.known, func(a, b [2]string) int { return cmp.Or(cmp.Compare(a[0], b[0]), cmp.Compare(a[1], b[1])) })
	return r
}

// pinReferences returns a resource's references_pin, which is unknown if the plan must take an unknown reference for any.
// A resource that keeps its references keeps its pin, since its apply may find that nothing changes. So any other pin must differ from that one.
func pinReferences[M any, P model[M]](n newObjects, m, was *M) types.Int64 {
	r, former := referencesOf(m), P(cmp.Or(was, new(M))).shared().ReferencesPin
	switch {
	case r.uncounted, r.unknown && (!n.awaited.has(string(r.to)) || n.muddled.has(string(r.to))):
		return types.Int64Unknown()
	case !r.unknown && slices.Equal(r.known, referencesOf(cmp.Or(was, new(M))).known):
		return former
	}
	old := slices.DeleteFunc(r.known, func(ref [2]string) bool { return n.made.surelyHas(ref[1]) })
	return types.Int64Value(former.ValueInt64() + 1 + int64(len(old)))
}
