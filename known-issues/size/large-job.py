"""One tenant's job of 30,000 VMs in 6 s has changes refused, or takes others' revocations past 500 ms at p99. It wants 32 cores."""
import sys
from lib import bench

result, _ = bench("large-job", "--real-hosts", "500")
if not result:
    sys.exit(2)
job = result["phases"][1]
sys.exit(job["changes"]["refused"] > 0 or job["enforced_ms"]["beside_job"]["p99"] > 500)
