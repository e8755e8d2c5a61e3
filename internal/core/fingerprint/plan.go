package fingerprint

import (
	"reflect"
	"sync"
	"unsafe"
)

// plan is what reflection has said of a type. The applier hashes every result, and reflection would take a tenth of its time.
type plan struct {
	kind   reflect.Kind
	size   uintptr
	length int // of an array
	isText bool
	typ    reflect.Type
	// item is that of a pointer, a list or a map, and key that of a map.
	item, key *plan
	fields    []plannedField
}

type plannedField struct {
	offset uintptr
	// The field counts for nothing if the word at guard is zero. It is noGuard if there is no such word.
	guard uintptr
	// number is mixed already, as Then would.
	number Sum
	*plan
}

const noGuard = ^uintptr(0)

var plans sync.Map // of *plan, by reflect.Type

func planFor(t reflect.Type) *plan {
	p, known := plans.Load(t)
	if !known {
		p, _ = plans.LoadOrStore(t, makePlan(t, map[reflect.Type]*plan{}))
	}
	return p.(*plan)
}

func makePlan(t reflect.Type, made map[reflect.Type]*plan) *plan {
	if p := made[t]; p != nil {
		return p
	}
	p := &plan{kind: t.Kind(), size: t.Size(), typ: t, isText: t == reflect.TypeFor[[]byte]()}
	made[t] = p
	switch p.kind {
	case reflect.Array:
		p.length, p.item = t.Len(), makePlan(t.Elem(), made)
	case reflect.Pointer, reflect.Slice:
		p.item = makePlan(t.Elem(), made)
	case reflect.Map:
		p.key, p.item = makePlan(t.Key(), made), makePlan(t.Elem(), made)
	case reflect.Struct:
		for _, f := range Fields(t) {
			if f.Tag.Get("fingerprint") != "-" {
				offset := offsetOf(t, f.Index)
				p.fields = append(p.fields, plannedField{offset, guardOf(f.Type, offset), mix(Sum(f.Number) + 1), makePlan(f.Type, made)})
			}
		}
	default:
	}
	return p
}

func offsetOf(t reflect.Type, index []int) (offset uintptr) {
	for _, i := range index {
		offset, t = offset+t.Field(i).Offset, t.Field(i).Type
	}
	return offset
}

// guardOf finds the length of a text or a list, or the whole of what is one word.
func guardOf(t reflect.Type, offset uintptr) uintptr {
	const word = unsafe.Sizeof(uintptr(0))
	switch {
	case t.Kind() == reflect.String || t.Kind() == reflect.Slice:
		return offset + word
	case t.Size() == word && uintptr(t.Align()) == word:
		return offset
	}
	return noGuard
}

// sumOfValue is for a value that has no address.
func (p *plan) sumOfValue(v reflect.Value) Sum {
	copied := reflect.New(p.typ)
	copied.Elem().Set(v)
	return p.sum(copied.UnsafePointer())
}

func (p *plan) sum(at unsafe.Pointer) (sum Sum) {
	switch p.kind {
	case reflect.Struct:
		for i := range p.fields {
			f := &p.fields[i]
			if f.guard != noGuard && *(*uintptr)(unsafe.Add(at, f.guard)) == 0 {
				continue
			}
			if value := f.sum(unsafe.Add(at, f.offset)); value != 0 {
				sum += mix(f.number + value)
			}
		}
	case reflect.Bool, reflect.Uint8:
		return Sum(*(*uint8)(at))
	case reflect.Uint16:
		return Sum(*(*uint16)(at))
	case reflect.Uint32:
		return Sum(*(*uint32)(at))
	case reflect.Uint64, reflect.Int64:
		return *(*Sum)(at)
	case reflect.Int:
		return Sum(*(*int)(at))
	case reflect.String:
		return ofText(*(*string)(at))
	case reflect.Pointer:
		if to := *(*unsafe.Pointer)(at); to != nil {
			return sum.Then(p.item.sum(to))
		}
	case reflect.Slice:
		list := *(*[]byte)(at)
		if p.isText {
			return ofText(list)
		}
		for i := range list {
			sum += Sum(i).Then(p.item.sum(unsafe.Add(unsafe.Pointer(unsafe.SliceData(list)), uintptr(i)*p.item.size)))
		}
	case reflect.Array:
		for i := range p.length {
			if item := p.item.sum(unsafe.Add(at, uintptr(i)*p.item.size)); item != 0 {
				sum += Sum(i).Then(item)
			}
		}
	default:
		return p.sumOfRare(reflect.NewAt(p.typ, at).Elem())
	}
	return sum
}

func (p *plan) sumOfRare(v reflect.Value) (sum Sum) {
	switch {
	case p.kind == reflect.Map:
		for key, item := range v.Seq2() {
			sum += p.key.sumOfValue(key).Then(p.item.sumOfValue(item))
		}
		return sum
	case v.CanInt():
		return Sum(v.Int())
	}
	return Sum(v.Uint())
}
