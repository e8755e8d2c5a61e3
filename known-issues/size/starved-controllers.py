"""Bug 77: controllers short of CPU."""
from lib import workload

workload("starved-controllers")
