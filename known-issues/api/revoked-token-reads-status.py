#!/usr/bin/env python3
"""T3, M1: a controller that missed a revocation serves /v1/status and /metrics to the revoked operator's token, without end.

A follower is cut off from its peers, and the token is then revoked. Every other route answers 503 there.
--control does not cut it off.
"""
from lib import *

GID = 4242  # tells this follower's own connections from the others'


@case("--hosts", "3", terraform=False)
def _(c):
    token = c.json("token create former-admin --operator")
    f = next(i for i in range(3) if not c.metrics(i)["is_leader"])
    name, address = f"controller-{f + 1}", c.access["endpoints"][f].split("//")[-1].split(":")[0]
    c.signal(name, signal.SIGTERM), c.start(name, GID)
    assert until(lambda: c.attempt("status")[0], 20, 0.2)
    assert c.http("GET", "/v1/whoami", at=f, token=token["secret"])[0] == 200
    if not CONTROL:
        subprocess.run(["nft", f"add table ip cut; add chain ip cut out {{ type filter hook output priority 0; }};"
                        f"add rule ip cut out ip daddr {address} tcp dport 7445 drop; add rule ip cut out meta skgid {GID} tcp dport 7445 drop"], check=True)
    note(c("token revoke " + token["id"]).strip())
    sleep(10)
    for path in "/v1/hosts", "/v1/status", "/metrics", "/v1/latency":
        status, _, body = c.http("GET", path, at=f, token=token["secret"])
        check(f"{path} refuses the revoked token", status != 200, f"{status} {str(body)[:150]}")
