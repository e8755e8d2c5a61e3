"""On two cores, a few healthy hosts lose their leases while the tenants are loaded. It shows in some runs."""
import sys
from lib import bench

result, said = bench("crowded-load", cores=2)
if not result:
    sys.exit(1 if "lost its lease before it ran the VM" in said else 2)
sys.exit(bool(result["healthy_leases_lost"]))
