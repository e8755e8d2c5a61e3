package main

import (
	"go/types"
	"slices"
	"strings"
)

const maskBits = 64

// writeRecord writes the methods of one of the types that were asked for.
func (f *file) writeRecord(t types.Type) {
	name, fields := f.name(t), f.fields(t)
	if f.err != nil {
		return
	}
	f.line("// AppendPacked appends the record.\nfunc (x *%s) AppendPacked(b []byte) []byte { return append%s(b, x) }\n", name, f.suffix(t))
	f.line("// Unpack fills a record that is zero.\nfunc (x *%s) Unpack(r *pack.Reader) { read%s(r, x) }\n", name, f.suffix(t))
	if slices.ContainsFunc(fields, func(v field) bool { return v.readable }) {
		f.line("// Packed%s is what AppendPacked wrote. Each method reads one field, which is zero if there are no bytes.\ntype Packed%[1]s []byte\n", name)
	}
	for i, v := range fields {
		if v.readable {
			f.writeFieldReader(name, fields[:i+1])
		}
	}
}

// suffix names a struct's functions, and calls for them.
func (f *file) suffix(t types.Type) string {
	named, isNamed := types.Unalias(t).(*types.Named)
	if !isNamed {
		f.fail("%s is not a struct with a name", t)
		return ""
	}
	if !slices.Contains(f.structs, named) {
		f.structs = append(f.structs, named)
	}
	suffix := "Packed"
	for word := range strings.SplitSeq(f.name(named), ".") {
		suffix += strings.ToUpper(word[:1]) + word[1:]
	}
	return suffix
}

func (f *file) writeStruct(t *types.Named) {
	fields := f.fields(t)
	f.variables = 0
	f.line("func append%s(b []byte, x *%s) []byte {", f.suffix(t), f.name(t))
	for some := range slices.Chunk(fields, maskBits) {
		has := f.variable("has")
		f.line("var %s uint64", has)
		for bit, v := range some {
			f.line("%s |= pack.Bit(%s, %d)", has, f.isSet("x."+v.Name(), v.Type()), bit)
		}
		f.line("b = pack.AppendNumber(b, %s)", has)
		for bit, v := range some {
			if !isBool(v.Type()) {
				f.line("if %s&(1<<%d) != 0 {", has, bit)
				f.appendField("x."+v.Name(), v.Type())
				f.line("}")
			}
		}
	}
	f.line("return b\n}\n")

	f.variables = 0
	f.line("func read%s(r *pack.Reader, x *%s) {", f.suffix(t), f.name(t))
	for some := range slices.Chunk(fields, maskBits) {
		has := f.variable("has")
		f.line("%s := r.Mask(%d)", has, len(some))
		for bit, v := range some {
			f.readField(has, bit, "x."+v.Name(), v.Type())
		}
	}
	f.line("}\n")
}

// writeFieldReader writes the method for the last of some fields.
func (f *file) writeFieldReader(record string, fields []field) {
	last := len(fields) - 1
	f.variables = 0
	f.line("// %s reads that field alone.\nfunc (p Packed%s) %[1]s() (x %[3]s) {", fields[last].Name(), record, f.name(fields[last].Type()))
	f.line("r := new(pack.NewReader(p))\nvar has uint64")
	for i, v := range fields {
		if i%maskBits == 0 {
			f.line("has = r.Number()")
		}
		switch {
		case i == last:
			f.readField("has", i%maskBits, "x", v.Type())
		case !isBool(v.Type()):
			f.line("if has&(1<<%d) != 0 {", i%maskBits)
			f.skipField(v.Type())
			f.line("}")
		}
	}
	f.line("return x\n}\n")
}

// A field's bit in the mask says all of a bool, and whether a pointer is nil.

func (f *file) appendField(x string, t types.Type) {
	if p, isPointer := t.Underlying().(*types.Pointer); isPointer {
		x, t = "(*"+x+")", p.Elem()
	}
	f.appendValue(x, t)
}

func (f *file) readField(has string, bit int, x string, t types.Type) {
	if isBool(t) {
		f.line("%s = %s&(1<<%d) != 0", x, has, bit)
		return
	}
	f.line("if %s&(1<<%d) != 0 {", has, bit)
	if p, isPointer := t.Underlying().(*types.Pointer); isPointer {
		f.line("%s = new(%s)", x, f.name(p.Elem()))
		x, t = "(*"+x+")", p.Elem()
	}
	f.readValue(x, t)
	f.line("}")
}

func (f *file) skipField(t types.Type) {
	if p, isPointer := t.Underlying().(*types.Pointer); isPointer {
		t = p.Elem()
	}
	switch list, isList := t.Underlying().(*types.Slice); {
	case is(t, types.IsString):
		f.line("r.Bytes()")
	case is(t, types.IsInteger):
		f.line("r.Number()")
	case isList && f.width(list.Elem()) > 0:
		f.line("r.Take(%d * r.Count(%[1]d))", f.width(list.Elem()))
	default:
		f.line("var skipped %s", f.name(t))
		f.readValue("skipped", t)
		f.line("_ = skipped")
	}
}

// isSet is the condition that a value is not zero. An empty list or map counts as none.
func (f *file) isSet(x string, t types.Type) string {
	switch t.Underlying().(type) {
	case *types.Pointer:
		return x + " != nil"
	case *types.Slice, *types.Map:
		return "len(" + x + ") > 0"
	case *types.Array:
		return x + " != " + f.name(t) + "{}"
	case *types.Struct:
		var conditions []string
		for _, v := range f.fields(t) {
			conditions = append(conditions, f.isSet(x+"."+v.Name(), v.Type()))
		}
		if conditions == nil {
			return "false"
		}
		return strings.Join(conditions, " || ")
	}
	switch {
	case isBool(t):
		return "bool(" + x + ")"
	case is(t, types.IsString):
		return x + ` != ""`
	}
	return x + " != 0"
}
