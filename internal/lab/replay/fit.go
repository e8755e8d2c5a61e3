package replay

// KindCost is what one more of a kind adds to the time of a run.
type KindCost struct {
	Kind  string  `json:"kind"`
	Count int     `json:"count"`
	US    float64 `json:"us"`
}

// fit shares the times of whole runs among the kinds in them, by least squares. So the applier needs no clock of its own,
// and each kind bears its decoding and publishing too.
type fit struct {
	counts [kinds]int
	// equations are the normal ones. The last column is their right side.
	equations [kinds][kinds + 1]float64
}

func (f *fit) add(counts [kinds]int, us float64) {
	for i, n := range counts {
		f.counts[i] += n
		for j, m := range counts {
			f.equations[i][j] += float64(n * m)
		}
		f.equations[i][kinds] += float64(n) * us
	}
}

// solve leaves out the kinds that never came, or only in step with earlier ones.
func (f *fit) solve() (costs []KindCost) {
	const tiny = 1e-6
	rows := f.equations
	for k := range kinds {
		if rows[k][k] < tiny {
			continue
		}
		for i := range kinds {
			factor := rows[i][k] / rows[k][k]
			for j := 0; i != k && j <= int(kinds); j++ {
				rows[i][j] -= factor * rows[k][j]
			}
		}
	}
	for k := range kinds {
		if rows[k][k] >= tiny {
			costs = append(costs, KindCost{k.String(), f.counts[k], rows[k][kinds] / rows[k][k]})
		}
	}
	return costs
}
