package nftables

import (
	"errors"
	"fmt"
	"os"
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

// reisolate undoes what other programs have set: udev applies the patterns of sysctl.d to every new device.
func (f *Filter) reisolate(device string) error {
	noIPv6, ipv4 := isolation(device)
	for _, name := range append(ipv4, noIPv6) {
		if n, err := readSetting(name); err == nil && n != 1 { // A port that has just gone has no settings.
			f.cfg.Log.Warn("another program has changed a setting that keeps VMs in; setting it again", "setting", name)
			return isolate(device)
		}
	}
	return nil
}

// eachDevice visits the tunnel device and the ports, by name.
func eachDevice(visit func(string) error) error {
	devices, err := os.ReadDir(settingsDir + "ipv4/conf")
	for _, d := range devices {
		if d.Name() == tunnelName || strings.HasPrefix(d.Name(), portPrefix) {
			err = errors.Join(err, visit(d.Name()))
		}
	}
	return err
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
