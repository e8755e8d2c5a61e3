package wire

import (
	"bytes"
	"errors"
	"net"
	"os"
	"reflect"
	"strings"
	"testing"

	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func carry[In, Out any](t *testing.T, from *Conn[In, Out], to *Conn[Out, In], m *Out) {
	t.Helper()
	sent := make(chan error)
	go func() { sent <- from.Send(m) }()
	got, err := to.Receive()
	if sendErr := <-sent; err != nil || sendErr != nil {
		t.Fatal(err, sendErr)
	}
	if diff := cmp.Diff(m, got, cmpopts.EquateEmpty()); diff != "" {
		t.Error(diff)
	}
}

// A field that Plain overlooked would be lost on the way.
func TestEveryFieldOfAnUpdateArrives(t *testing.T) {
	a, b := net.Pipe()
	agent, controller := NewAgentConn(a), NewControllerConn(b)
	for i := range reflect.TypeFor[Update]().NumField() {
		u := new(Update)
		switch field := reflect.ValueOf(u).Elem().Field(i); field.Kind() {
		case reflect.Pointer:
			field.Set(reflect.New(field.Type().Elem()))
		case reflect.Slice:
			field.Set(reflect.MakeSlice(field.Type(), 1, 1))
		default:
			field.SetUint(uint64(i + 1))
		}
		if u.VMs != nil {
			*u.VMs = []vm.Spec{}
		}
		carry(t, controller, agent, &Down{Update: u})
	}
	carry(t, agent, controller, &Up{Ack: 7})
	carry(t, agent, controller, &Up{Renew: &Renew{Session: 1, Nonce: 2}})
}

// A driver's errors quote other programs, whose output may be in any encoding, or cut in mid-letter.
func TestTextThatIsNotUTF8DoesNotEndTheConnection(t *testing.T) {
	a, b := net.Pipe()
	agent, controller := NewAgentConn(a), NewControllerConn(b)
	carry(t, agent, controller, &Up{Reports: []vm.Status{{ID: 1, Phase: vm.Failed, Reason: "acc\xe8s refus\xe9"}}})
	carry(t, agent, controller, &Up{Answer: &Answer{Nonce: 1, Error: "\xa9"}})
}

func TestAnOversizedFrameIsRefusedUnread(t *testing.T) {
	a, b := net.Pipe()
	go func() { _, _ = a.Write(le.AppendUint32(nil, MaxUp+1)) }()
	if _, err := NewControllerConn(b).Receive(); err == nil || !strings.Contains(err.Error(), "over the limit") {
		t.Errorf("got %v", err)
	}
}

// trickle gives one byte at a time, with a timeout before each.
type trickle struct {
	net.Conn
	bytes.Buffer
	ready bool
}

func (c *trickle) Write(b []byte) (int, error) { return c.Buffer.Write(b) }

func (c *trickle) Read(b []byte) (int, error) {
	if c.ready = !c.ready; c.ready {
		return 0, os.ErrDeadlineExceeded
	}
	return c.Buffer.Read(b[:1])
}

func TestReceiveCarriesOnAfterATimeout(t *testing.T) {
	link := new(trickle)
	sent := []*Up{{Ack: 7}, {Renew: &Renew{Session: 3, Nonce: 5}}, {Ack: 8}}
	for _, m := range sent {
		if err := NewAgentConn(link).Send(m); err != nil {
			t.Fatal(err)
		}
	}
	receiver := NewControllerConn(link)
	for _, want := range sent {
		got, err := receiver.Receive()
		for errors.Is(err, os.ErrDeadlineExceeded) {
			got, err = receiver.Receive()
		}
		if err != nil || !reflect.DeepEqual(got, want) {
			t.Fatalf("received %+v and %v, not %+v", got, err, want)
		}
	}
}
