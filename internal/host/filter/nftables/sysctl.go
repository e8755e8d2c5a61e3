package nftables

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
)

const settingsDir = "/proc/sys/net/"

// isolation names the settings that, at 1, make a device take only IPv4 packets that have a route back through it, given their mark.
func isolation(device string) (noIPv6 string, ipv4 []string) {
	dir := "ipv4/conf/" + device
	return "ipv6/conf/" + device + "/disable_ipv6", []string{dir + "/rp_filter", dir + "/src_valid_mark", dir + "/forwarding"}
}

func isolate(device string) error {
	noIPv6, ipv4 := isolation(device)
	err := writeSetting(noIPv6, 1)
	if errors.Is(err, os.ErrNotExist) {
		err = nil // The kernel has none.
	}
	for _, name := range ipv4 {
		err = errors.Join(err, writeSetting(name, 1))
	}
	return err
}

func isIsolated(device string) bool {
	noIPv6, ipv4 := isolation(device)
	return !slices.ContainsFunc(append(ipv4, noIPv6), func(name string) bool {
		n, err := readSetting(name)
		return err == nil && n != 1
	})
}

func readSetting(name string) (uint32, error) {
	b, err := os.ReadFile(settingsDir + name)
	if err != nil {
		return 0, err
	}
	n, err := strconv.ParseUint(strings.TrimSpace(string(b)), 10, 32)
	return uint32(n), err
}

func writeSetting(name string, n int) error {
	return os.WriteFile(settingsDir+name, fmt.Append(nil, n), 0)
}
