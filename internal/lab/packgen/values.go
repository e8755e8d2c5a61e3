package main

import (
	"fmt"
	"go/types"
)

func is(t types.Type, info types.BasicInfo) bool {
	basic, isBasic := t.Underlying().(*types.Basic)
	return isBasic && basic.Info()&info != 0
}

func isBool(t types.Type) bool { return is(t, types.IsBoolean) }

func isByte(t types.Type) bool { return types.Identical(t, types.Typ[types.Byte]) }

// appendValue writes the statements that append x to b.
func (f *file) appendValue(x string, t types.Type) {
	switch u := t.Underlying().(type) {
	case *types.Struct:
		if u.NumFields() > 0 {
			f.line("b = append%s(b, &%s)", f.suffix(t), x)
		}
	case *types.Pointer:
		f.line("b = pack.AppendNumber(b, pack.Bit(%s != nil, 0))\nif %[1]s != nil {", x)
		f.appendValue("(*"+x+")", u.Elem())
		f.line("}")
	case *types.Array:
		if !isByte(u.Elem()) {
			f.fail("%s is an array of other things than bytes", t)
		}
		f.line("b = append(b, %s[:]...)", x)
	case *types.Slice:
		f.appendList(x, u.Elem())
	case *types.Map:
		key, value := f.variable("key"), f.variable("value")
		f.imports["maps"], f.imports["slices"] = true, true
		f.line("b = pack.AppendNumber(b, uint64(len(%s)))\nfor _, %s := range slices.Sorted(maps.Keys(%[1]s)) {\n%[3]s := %[1]s[%[2]s]", x, key, value)
		f.appendValue(key, u.Key())
		f.appendValue(value, u.Elem())
		f.line("}")
	default:
		switch {
		case is(t, types.IsString):
			f.line("b = pack.AppendText(b, %s)", x)
		case is(t, types.IsInteger):
			f.line("b = pack.AppendNumber(b, uint64(%s))", x)
		case isBool(t):
			f.line("b = pack.AppendNumber(b, pack.Bit(bool(%s), 0))", x)
		default:
			f.fail("%s, of type %s, cannot be packed", x, t)
		}
	}
}

// readValue writes the statements that set x, which is zero, from r.
func (f *file) readValue(x string, t types.Type) {
	switch u := t.Underlying().(type) {
	case *types.Struct:
		if u.NumFields() > 0 {
			f.line("read%s(r, &%s)", f.suffix(t), x)
		}
	case *types.Pointer:
		f.line("if r.Mask(1) != 0 {\n%s = new(%s)", x, f.name(u.Elem()))
		f.readValue("(*"+x+")", u.Elem())
		f.line("}")
	case *types.Array:
		f.line("copy(%s[:], r.Take(%d))", x, u.Len())
	case *types.Slice:
		f.readList(x, t, u.Elem())
	case *types.Map:
		n, key, value := f.variable("n"), f.variable("key"), f.variable("value")
		f.line("%s := r.Count(1)\n%s = make(%s, %[1]s)\nfor range %[1]s {", n, x, f.name(t))
		f.line("var %s %s\nvar %s %s", key, f.name(u.Key()), value, f.name(u.Elem()))
		f.readValue(key, u.Key())
		f.readValue(value, u.Elem())
		f.line("%s[%s] = %s\n}", x, key, value)
	default:
		switch {
		case is(t, types.IsString):
			f.line("%s = %s(r.Text())", x, f.name(t))
		case isBool(t):
			f.line("%s = r.Mask(1) != 0", x)
		default:
			f.line("%s = %s(r.Number())", x, f.name(t))
		}
	}
}

func (f *file) appendList(x string, item types.Type) {
	if isByte(item) {
		f.line("b = pack.AppendText(b, %s)", x)
		return
	}
	i, width := f.variable("i"), f.width(item)
	f.line("b = pack.AppendNumber(b, uint64(len(%s)))\nfor %s := range %[1]s {", x, i)
	if width == 0 {
		f.appendValue(x+"["+i+"]", item)
	} else {
		f.line("b = append(b, make([]byte, %d)...)\nitem, raw := &%s[%s], (*[%[1]d]byte)(b[len(b)-%[1]d:])", width, x, i)
		f.eachNumber("(*item)", item, 0, func(x string, t types.Type, at, size int) {
			switch {
			case isBool(t):
				f.line("raw[%d] = byte(pack.Bit(bool(%s), 0))", at, x)
			case size == 1:
				f.line("raw[%d] = byte(%s)", at, x)
			default:
				f.imports["encoding/binary"] = true
				f.line("binary.LittleEndian.PutUint%d(raw[%d:], uint%[1]d(%[3]s))", 8*size, at, x)
			}
		})
	}
	f.line("}")
}

func (f *file) readList(x string, t, item types.Type) {
	if isByte(item) {
		f.line("%s = append(%[1]s, r.Bytes()...)", x)
		return
	}
	i, width := f.variable("i"), f.width(item)
	f.line("%s = make(%s, r.Count(%d))", x, f.name(t), max(width, 1))
	if width == 0 {
		f.line("for %s := range %s {", i, x)
		f.readValue(x+"["+i+"]", item)
	} else {
		all := f.variable("all")
		f.line("%s := r.Take(%d * len(%s))\nfor %s := range %[3]s {\nitem, raw := &%[3]s[%[4]s], (*[%[2]d]byte)(%[1]s[%[2]d*%[4]s:])", all, width, x, i)
		f.eachNumber("(*item)", item, 0, func(x string, t types.Type, at, size int) {
			switch {
			case isBool(t):
				f.line("%s = raw[%d] != 0", x, at)
			case size == 1:
				f.line("%s = %s(raw[%d])", x, f.name(t), at)
			default:
				f.line("%s = %s(binary.LittleEndian.Uint%d(raw[%d:]))", x, f.name(t), 8*size, at)
			}
		})
	}
	f.line("}")
}

// width is the bytes of a type that holds only numbers, and zero for any other.
func (f *file) width(t types.Type) int {
	end, onlyNumbers := f.eachNumber("", t, 0, func(string, types.Type, int, int) {})
	if !onlyNumbers {
		return 0
	}
	return end
}

// eachNumber visits the numbers in x with their offsets and sizes, until it meets anything else.
func (f *file) eachNumber(x string, t types.Type, at int, visit func(x string, t types.Type, at, size int)) (end int, onlyNumbers bool) {
	if is(t, types.IsInteger|types.IsBoolean) {
		size := int(types.SizesFor("gc", "amd64").Sizeof(t))
		visit(x, t, at, size)
		return at + size, true
	}
	if _, isStruct := t.Underlying().(*types.Struct); !isStruct {
		return at, false
	}
	for _, v := range f.fields(t) {
		if at, onlyNumbers = f.eachNumber(fmt.Sprint(x, ".", v.Name()), v.Type(), at, visit); !onlyNumbers {
			return at, false
		}
	}
	return at, true
}
