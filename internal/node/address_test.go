package node

import "testing"

func TestAddressesAsTyped(t *testing.T) {
	for text, want := range map[string]Addresses{
		"192.0.2.1\r\n":  {"192.0.2.1:7443", "192.0.2.1:7444", "192.0.2.1:7445"},
		"192.0.2.1:9000": {"192.0.2.1:9000", "192.0.2.1:9001", "192.0.2.1:9002"},
	} {
		if got, err := ParseAddresses(text); got != want || err != nil {
			t.Errorf("%q: %v, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "ctl-1", "192.0.2", "192.0.2.1/24", "https://192.0.2.1", "[::1]:7443", "192.0.2.1:0", "192.0.2.1:65534", "192.0.2.1:70000"} {
		if got, err := ParseAddresses(text); err == nil {
			t.Errorf("%q gave %v", text, got)
		}
	}
}
