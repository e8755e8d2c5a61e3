"""Four times the changes that the controllers can serve."""
from lib import bench

result, _ = bench("flood-changes")
raise SystemExit(2 if not result else not result["passed"])
