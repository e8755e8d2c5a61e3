"""Bug 83: on a busy machine the bench's own tests wait too long, or lose leases."""
import subprocess, sys
from lib import SOURCE

run = subprocess.run(["taskset", "-c", "0,1", "go", "test", "-count", "1", "-parallel", "8", "./internal/lab/bench"], cwd=SOURCE, stdout=subprocess.PIPE, text=True)
print(run.stdout)
sys.exit(1 if "--- FAIL" in run.stdout else 2 * bool(run.returncode))
