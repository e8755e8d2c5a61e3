# A reload of the firewall opened the shield, and the connection lasted

Found by a review on kernel hosts, which flushed the ruleset while a host had a new address and no controller.

**How it showed.** A VM connected to the new address in the half second before the table was written again. Its data still arrived afterwards.

**Cause.** The shield had one ordinary table. And any packet from a shut address counted as a call of the machine's own, so the service's next packet admitted the VM.

**Fix.** The rules stand in two tables. One belongs to the shield's netlink socket, so `nft flush ruleset` passes it over. The other outlasts the process. A table that is made anew takes the other's calls, so the machine's own connections go on.
For TCP, only a SYN without ACK begins a call. So a connection that came while the shield was down and the firewall was reloaded ends with the repair.

| option | why not |
| --- | --- |
| One table with the flags `owner` and `persist` | It needs Linux 6.9, and hosts may have 6.1. |
| One table with `owner` alone | A crash of the shield would open every address. |
| A tc program | It would have to follow every device that the machine gains. |

**What is left.** If the shield's process is down and the firewall is reloaded in that second, nothing stands until it restarts. A late UDP answer to a datagram of that second would then count as a call.

**Cost.** A packet passes two chains. A saved ruleset that lists the owned table cannot be loaded while the shield runs. nft 1.0.6 could not load its own listing of the other one either. The machine's own TCP connection from a shut address to a peer over 15 routers away ends after ten silent minutes.

**Test.** `TestNeitherAFlushNorTheShieldsEndLetsACallIn` and `TestAConnectionThatCameWithNoTableEndsWithTheRepair`.
