"""640 new hosts to a core start at once. It shows in some runs, if other work shares the cores."""
import os, sys
from lib import bench

cores = min(5, len(os.sched_getaffinity(0)))
result, _ = bench("mass-enrolment", "--hosts", str(640 * cores), "--hosts-per-process", "100", "--seed", "21907", "--duration", "3s", cores=cores)
sys.exit(bool(result["healthy_leases_lost"]) if result else 2)
