"""What became of a VM, and of the writes around it."""
from lib import *


def leader(c):
    name = until(lambda: [m["name"] for m in c.status()["controllers"] if m.get("leader")])[0]
    return next(m for m in c.controllers if m.name == name)


def fate(c, name):
    ok, out = c.attempt(f"vm show {name} -o json")
    return json.loads(out)["state"] if ok else "DELETED" if "not_found" in out or "no VM" in out or "no such" in out else out


class Probe:
    """Measures the longest time in which no write succeeded."""

    def __init__(self, c):
        self.c, self.succeeded, self.on = c, [now()], True
        self.thread = threading.Thread(target=self.run)
        self.thread.start()

    def run(self):
        writes = 0
        while self.on:
            writes += 1
            if self.c.attempt(f"vm update other --ttl {5000 + writes}h --timeout 1s")[0]:
                self.succeeded.append(now())
            sleep(0.1)

    def gap(self):
        self.on = False
        self.thread.join()
        return max(b - a for a, b in zip(self.succeeded, self.succeeded[1:]))
