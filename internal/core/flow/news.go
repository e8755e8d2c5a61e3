package flow

import (
	"maps"
	"slices"
	"time"
)

// shardBits gives the largest Room four records to a shard.
const shardBits = 16

// Replica is a Cargo that two hosts keep alike, so that only what has changed must be sent while the guest stands still.
// Its zero value is empty.
type Replica struct {
	now time.Duration
	// spare is where Revise sorts the next Cargo.
	shards, spare [1 << shardBits][]Carried
	answers       Answers
}

// News takes one Replica to the state of another.
type News struct {
	Now time.Duration
	// Records are all that the Changed shards now have.
	Changed []uint16
	Records []Carried
	// Answers are new or renewed, and Forgotten are gone.
	Answers   []Answer
	Forgotten []AnswerKey
}

func (c *Carried) shard() uint16 {
	const golden = 0x9e3779b97f4a7c15
	return uint16((uint64(c.PeerAddr)<<32 | uint64(c.Caller)<<16 | uint64(c.Service)) * golden >> (64 - shardBits))
}

// Revise replaces the replica's records, and returns what the other host needs to do the same.
func (r *Replica) Revise(cargo Cargo) News {
	for _, c := range cargo.Records {
		r.spare[c.shard()] = append(r.spare[c.shard()], c)
	}
	news := News{Now: cargo.Now}
	for i, records := range &r.spare {
		if !slices.Equal(records, r.shards[i]) {
			news.Changed, news.Records = append(news.Changed, uint16(i)), append(news.Records, records...)
		}
		r.shards[i], r.spare[i] = records, r.shards[i][:0]
	}
	left := r.answers.held
	for _, a := range cargo.Answers {
		if left[a.AnswerKey] != a {
			news.Answers = append(news.Answers, a)
		}
		delete(left, a.AnswerKey)
	}
	news.Forgotten = slices.Collect(maps.Keys(left))
	r.answers.Edit(cargo.Answers, news.Forgotten)
	r.now = cargo.Now
	return news
}

// Follow must be given each of the other replica's News, in order.
func (r *Replica) Follow(news News) {
	for _, i := range news.Changed {
		r.shards[i] = r.shards[i][:0]
	}
	for _, c := range news.Records {
		r.shards[c.shard()] = append(r.shards[c.shard()], c)
	}
	r.answers.Edit(news.Answers, news.Forgotten)
	r.now = news.Now
}

// Cargo returns the replica's records.
func (r *Replica) Cargo() Cargo {
	return Cargo{Now: r.now, Records: slices.Concat(r.shards[:]...), Answers: r.answers.All()}
}
