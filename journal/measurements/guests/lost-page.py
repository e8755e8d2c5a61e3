#!/usr/bin/env python3
"""lost-page.py WHERE RUNS: migrates an emulated guest that counts in 64 pages, and compares the two memories.

WHERE is `none`, or an address in QEMU at which gdb delays the emulated CPU, such as *tlb_set_dirty.
"""
import json, os, socket, subprocess, sys, tempfile, time

# cli; again: mov ax,0x2000; page: mov es,ax; inc dword [es:0]; add ax,0x100; cmp ax,0x6000; jne page; jmp again
BOOT = bytes.fromhex("fa b80020 8ec0 2666ff060000 050001 3d0060 75f0 ebeb").ljust(510, b"\0") + b"\x55\xaa"


class Qemu:
    def __init__(self, name, *more):
        self.process = subprocess.Popen(["qemu-system-x86_64", "-nodefaults", "-display", "none", "-machine", "q35", "-accel", "tcg", "-m", "16392K",
                                         "-drive", "file=boot,format=raw,if=virtio,readonly=on", "-qmp", f"unix:{name},server=on,wait=off", *more])
        self.socket = socket.socket(socket.AF_UNIX)
        while self.socket.connect_ex(name):
            time.sleep(0.02)
        self.replies = self.socket.makefile()
        self("qmp_capabilities")

    def __call__(self, command, **arguments):
        self.socket.send(json.dumps({"execute": command, "arguments": {k.replace("_", "-"): v for k, v in arguments.items()}}).encode())
        while not {"return", "error"} & set(reply := json.loads(self.replies.readline())):
            pass
        return reply["return"]

    def pages(self):
        self("pmemsave", val=0x20000, size=0x40000, filename="memory")
        memory = open("memory", "rb").read()
        return [memory[at:at + 4096] for at in range(0, len(memory), 4096)]


def trial(where):
    source, target = Qemu("source"), Qemu("target", "-S", "-incoming", "unix:lane")
    while not any(source.pages()[0]):
        time.sleep(0.1)
    if where != "none":
        gdb = subprocess.Popen(["gdb", "-q", "-batch", "-p", str(source.process.pid), "-ex", "handle all nostop noprint pass", "-ex", f"break {where}",
                                "-ex", "ignore 1 100000000", "-ex", "shell echo ready", "-ex", "continue"], stdout=subprocess.PIPE, text=True)
        next(line for line in gdb.stdout if "ready" in line)
    source("migrate-set-parameters", downtime_limit=1, max_bandwidth=4 << 20)
    source("migrate", uri="unix:lane")
    time.sleep(2)
    source("migrate-set-parameters", downtime_limit=10000)
    while target("query-status")["status"] == "inmigrate":
        time.sleep(0.02)
    passes = source("query-migrate")["ram"]["dirty-sync-count"]
    stale = sum(a != b for a, b in zip(source.pages(), target.pages()))
    for process in ((gdb,) if where != "none" else ()) + (source.process, target.process):
        process.kill(), process.wait()
    return passes, stale


with tempfile.TemporaryDirectory() as folder:
    os.chdir(folder)
    open("boot", "wb").write(BOOT.ljust(1 << 20, b"\0"))
    print(sys.argv[1], "(passes, stale pages):", [trial(sys.argv[1]) for _ in range(int(sys.argv[2]))])
