package view

import (
	"github.com/prometheus/client_golang/prometheus"
)

type GaugeFunc func(name, help string, value float64, labels prometheus.Labels)
