package record

import (
	"bytes"
	"reflect"
	"strings"
	"testing"
	"time"
)

func sample() *Record {
	r := &Record{
		Start: 5, End: 9, Timing: Timing{Lease: time.Second},
		Pools:    []Prefix{{0x0a000000, 8}},
		Networks: []NetworkChange{{Network: Prefix{0xc0a80000, 16}, Open: true, Version: 1, Sent: 2, Confirmed: 3}},
		Machines: []Machine{{"far", []Host{1}, time.Millisecond}},
		Changes:  []Change{{Tenant: 1, Outcome: Enforced, Edits: []Edit{{Op: DeleteVM, VM: 4}}}},
		Glances:  []Glance{{Sum: 1}}, Reads: []Read{{Tenant: 1, VM: 4}},
		Fates:     []Fate{{Tag: 1, Verdict: Delivered}},
		Faults:    []Fault{{Kind: Partition, Hosts: []Host{1}}},
		Unhealthy: []Span{{1, 2, 3}},
		Lapses:    []Span{{1, 2, Forever}},
		InMemory:  []string{"a"},
		Outages:   []Outage{{1, 2, true}},
		Vouches:   []Vouch{{1, 2}},
		Stops:     []Stop{{1, 2, 3}},
		Sheddings: []Shedding{{1, 2, 3, true}},
		Handovers: []Handover{{1, 2, 3}},
		Strained:  []Span{{0, 2, 3}},
		Final:     []Final{{Tenant: 1}},
		Digests:   []Digest{{"a", 1, "x"}},
	}
	for tag := range Tag(chunk + 10) {
		r.Sends = append(r.Sends, Send{Tag: tag})
	}
	return r
}

func TestSaveAndLoad(t *testing.T) {
	want := sample()
	for field, value := range reflect.ValueOf(*want).Fields() {
		if value.IsZero() {
			t.Errorf("the sample leaves %s empty, so its merging is not tested", field.Name)
		}
	}
	var file bytes.Buffer
	if err := want.Save(&file); err != nil {
		t.Fatal(err)
	}
	got, err := Load(bytes.NewReader(file.Bytes()))
	if err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("the record came back different; error %v", err)
	}
	for text, message := range map[string]string{
		"{}":                         "not the record",
		"palisade record 1\n":        "format 1",
		"palisade record 2\n":        "cut short",
		file.String()[:file.Len()-1]: "cut short",
	} {
		if _, err := Load(strings.NewReader(text)); err == nil || !strings.Contains(err.Error(), message) {
			t.Errorf("got %v, want an error with %q", err, message)
		}
	}
}

func TestPrefixContains(t *testing.T) {
	if !(Prefix{}).Contains(0xffffffff) || !(Prefix{8, 29}).Contains(15) || (Prefix{8, 29}).Contains(16) || (Prefix{8, 32}).Contains(9) {
		t.Error("a prefix has the wrong bounds")
	}
}
