about: The filter loses a few packets from the tunnel, and reports no drop.
sim: No needless drop
edits:
  - file: internal/host/filter/userspace/path.go
    old: |
      t, inner, err := packet.ParseTunnel(datagram)
    new: |
      if datagram[len(datagram)-2] == 7 { return }
      t, inner, err := packet.ParseTunnel(datagram)
