"""On two cores, a zone that returns at once under load is not served within 5 s. It shows in some runs."""
import sys
from lib import bench

result, _ = bench("crowded-return", cores=2)
sys.exit(result["faults"][0]["recovered_s"] > 5 and result["probes"]["wrongly_denied"] > 0 if result else 2)
