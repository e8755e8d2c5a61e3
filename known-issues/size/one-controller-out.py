"""With one of five controllers out, a region's steady load has writes refused. It wants 32 cores."""
import json, sys, tempfile
from lib import SOURCE, bench

with open(f"{SOURCE}/workloads/region.json") as file:
    region = json.load(file)
steady = region["phases"][0]
region.update(phases=[steady], faults=[{"at_s": 0, "for_s": steady["seconds"], "kind": "kill", "target": "followers", "count": 1}])
with tempfile.NamedTemporaryFile("w", suffix=".json") as file:
    json.dump(region, file), file.flush()
    result, _ = bench(file.name, "--real-hosts", "500")
sys.exit(result["phases"][0]["changes"]["refused"] > 0 if result else 2)
