"""Bug 77: the backlog after an outage."""
from lib import workload

workload("outage-backlog")
