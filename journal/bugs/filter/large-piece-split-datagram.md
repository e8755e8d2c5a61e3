# A piece that was too large left the rest of its datagram outside

Found by a model tester of the packet path.

**How it showed.** A guest with an MTU of 1,500 sent datagrams whose later piece had over 1,450 bytes. The first pieces filled a server's queue, and none of another tenant's fragmented datagrams arrived there.

**Cause.** The ring found the datagram whole and released it. The device that leads to the host then dropped the large piece.

**Fix.** A piece for the outside that is over the MTU is refused as `malformed`, so its datagram is never whole.

**Test.** `TestAPieceThatIsTooLargeToLeaveKeepsTheOthersIn`.

**Cost.** The other pieces wait in the VM's ring, and count as `flow_limit` if they are overwritten there.
