"""640 new hosts to a core start at once. It shows in some runs, if other work shares the cores."""
import json, os, subprocess, sys
from lib import SOURCE

cores = sorted(os.sched_getaffinity(0))[:5]
os.sched_setaffinity(0, cores)
run = subprocess.run(["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", "bin/palisade-lab", "bench", "workloads/mass-enrolment.json",
                      "--hosts", str(640 * len(cores)), "--hosts-per-process", "100", "--seed", "21907", "--duration", "3s"], cwd=SOURCE, stdout=subprocess.PIPE, text=True)
sys.exit(bool(json.loads(run.stdout.splitlines()[-1])["healthy_leases_lost"]) if run.stdout else 2)
