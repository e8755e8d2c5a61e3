package cli

import "testing"

func TestBandwidthIsReadAsPeopleTypeIt(t *testing.T) {
	const refused = -1
	for text, want := range map[string]int{
		"500": 500, "500 Mbit/s": 500, "100Mbps": 100, "100m": 100, "2.5G": 2500, "1.001gbit": 1001, "10Gb/s": 10000, "Default": 0,
		"0": refused, "-5": refused, "100MB/s": refused, "0.5": refused, "64k": refused, "unlimited": refused, "": refused,
	} {
		var got *int
		if (limitFlag{&got, parseMegabits}).Set(text) != nil {
			got = new(refused)
		}
		if *got != want {
			t.Errorf("%q gives %d, want %d", text, *got, want)
		}
	}
}
