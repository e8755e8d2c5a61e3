"""Bug 79: slow controllers at the peak."""
from lib import workload

workload("slow-controllers")
