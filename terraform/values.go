package main

import (
	"context"
	"maps"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"
)

// texts returns the strings of a list or set. One that is null or not yet known is empty.
func texts[T ~string](values []attr.Value) (all []T) {
	for _, value := range values {
		text, _ := value.(types.String)
		all = append(all, T(text.ValueString()))
	}
	return all
}

// textsByKey is texts for a map.
func textsByKey(m types.Map) map[string]string {
	all := map[string]string{}
	for key, value := range m.Elements() {
		text, _ := value.(types.String)
		all[key] = text.ValueString()
	}
	return all
}

func mapOf[T ~string](m map[string]T) types.Map {
	values := make(map[string]attr.Value, len(m))
	for key, value := range m {
		values[key] = types.StringValue(string(value))
	}
	return types.MapValueMust(types.StringType, values)
}

func setOf[T ~string](members []T) types.Set {
	return types.SetValueMust(types.StringType, valuesOf(members))
}

func valuesOf[T ~string](members []T) []attr.Value {
	values := make([]attr.Value, len(members))
	for i, member := range members {
		values[i] = types.StringValue(string(member))
	}
	return values
}

func isKnown(list types.List) bool {
	return !list.IsUnknown() && !slices.ContainsFunc(list.Elements(), attr.Value.IsUnknown)
}

// vmValidator refuses in the plan what no request can say, so that no VM is destroyed for a replacement that cannot be made.
type vmValidator struct{}

func (vmValidator) Description(context.Context) string { return "no null element, and no size under 1" }

func (v vmValidator) MarkdownDescription(ctx context.Context) string { return v.Description(ctx) }

func (vmValidator) ValidateInt64(_ context.Context, in validator.Int64Request, out *validator.Int64Response) {
	if size := in.ConfigValue; !size.IsNull() && !size.IsUnknown() && size.ValueInt64() < 1 {
		out.Diagnostics.AddAttributeError(in.Path, "Invalid size", "A size must be at least 1.")
	}
}

func (vmValidator) ValidateSet(_ context.Context, in validator.SetRequest, out *validator.SetResponse) {
	if slices.ContainsFunc(in.ConfigValue.Elements(), attr.Value.IsNull) {
		out.Diagnostics.AddAttributeError(in.Path, "A group is null", "Leave it out of the list, as compact() does.")
	}
}

func (vmValidator) ValidateMap(_ context.Context, in validator.MapRequest, out *validator.MapResponse) {
	if slices.ContainsFunc(slices.Collect(maps.Values(in.ConfigValue.Elements())), attr.Value.IsNull) {
		out.Diagnostics.AddAttributeError(in.Path, "A label is null", `Leave it out, or give it the value "".`)
	}
}

// trueOrNull is for a flag that a plan shows only while it is set.
func trueOrNull(is bool) types.Bool {
	if is {
		return types.BoolValue(true)
	}
	return types.BoolNull()
}
