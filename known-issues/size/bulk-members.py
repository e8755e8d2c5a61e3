"""Large changes of members, with 125 hosts to a core, as 4,000 have on 32."""
import os
from lib import workload

workload("bulk-members", "--hosts", str(min(4000, 125 * len(os.sched_getaffinity(0)))), "--seed", "25480")
