package agent

import "testing"

func TestNewDatagramsDoNotKeepOlderOnesWaiting(t *testing.T) {
	var b backlog
	for _, data := range []string{"a", "b", "c"} {
		b.add(datagram{data: []byte(data)})
	}
	order, later := "", []string{"d", "e"}
	b.drain(func(d datagram) {
		order += string(d.data)
		if len(later) > 0 {
			b.add(datagram{data: []byte(later[0])})
			later = later[1:]
		}
	})
	if order != "cbaed" {
		t.Errorf("handled in the order %s", order)
	}
}
