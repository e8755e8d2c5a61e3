"""Starts the cluster on release 0.3.0, whose program PALISADE_OLD names, and upgrades it by the manual. Import it before using lib's case."""
import lib
from lib import *

NEW = lib.BINARY
if not os.path.exists(os.environ.get("PALISADE_OLD", "")):
    print("ERROR: set PALISADE_OLD to the palisade program of release 0.3.0")
    sys.exit(2)
lib.BINARY = os.path.abspath(os.environ["PALISADE_OLD"])


def upgrade_controller(c):
    lib.BINARY = NEW
    for pid in lib._descendants(c.up.pid):
        with contextlib.suppress(OSError):
            words = open(f"/proc/{pid}/cmdline").read().split("\0")[:-1]
            if words[1:2] == ["controller"]:
                net = f"/proc/{os.getpid()}/fd/{os.open(f'/proc/{pid}/ns/net', os.O_RDONLY)}"
                os.kill(pid, signal.SIGTERM)
                assert until(lambda: not os.path.exists(f"/proc/{pid}"), 30)
                c.extra.append(subprocess.Popen(["nsenter", f"--net={net}", NEW, *words[1:]], stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT))
                sleep(3)
                return c("status --wait 1m")
    raise RuntimeError("no controller")


def restart_again(c, n):
    """Restarts an agent that restart_agent has started."""
    old = c.extra[-1]
    old.terminate(), old.wait()
    c.extra.append(subprocess.Popen(old.args, stdout=open(f"{c.dir}/c/host-{n}/log", "a"), stderr=subprocess.STDOUT))
