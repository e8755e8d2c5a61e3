# A shutdown returned no lease, and a removal left guests to lose their power

Found by a test on Debian with real systemd.

**How it showed.** On a machine that was controller and host, the controller stopped first, and the agent waited 8 s in vain. After `apt remove` the guests ran on, with no program left to shut them down with their host.

**Cause.** No unit ordered the agent after the controller, and the package's `prerm` did not stop `palisade-guests`.

**Fix.** Both now do, and the guests' unit is ordered after the seal by itself. So removing the package shuts the guests down, which may take five minutes. They had no traffic without their agent anyway.

**Tests.** `shut_down_controller_and_host` in `make test-upgrade`, and the end of `make test-rolling`. Both use the stand-in for systemd.
