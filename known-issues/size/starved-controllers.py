"""Controllers short of CPU."""
from lib import workload

workload("starved-controllers")
