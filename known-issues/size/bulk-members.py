"""Bug 78: large changes of members."""
from lib import workload

workload("bulk-members")
