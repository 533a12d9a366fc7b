package member

import (
	"maps"
	"os"
	"slices"
	"syscall"

	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/durable"
)

const stampFileName = "undelivered.stamp"

// undeliveredKeys lists the standbys that have never left this host.
type undeliveredKeys struct {
	SKIs []model.SKI `json:"skis"`
	// Stamp is the change time of stampFileName, in Unix nanoseconds, when SKIs was listed.
	Stamp int64 `json:"stamp"`
}

// undeliveredStamp tells the latest undeliveredKeys from a restored copy. Its file is rewritten whenever the list changes,
// which precedes each delivery, and no program can set a file's change time.
type undeliveredStamp struct {
	path   string
	writer durable.TimeoutWriter
	keys   undeliveredKeys
}

func (s *undeliveredStamp) readStamp() int64 {
	var status syscall.Stat_t
	if syscall.Stat(s.path, &status) != nil {
		return 0
	}
	return status.Ctim.Nano()
}

// restoreKeys adopts saved if the file has not changed since.
func (s *undeliveredStamp) restoreKeys(saved undeliveredKeys) {
	if saved.Stamp != 0 && saved.Stamp == s.readStamp() {
		s.keys = saved
	}
}

// updateKeys returns the value to save for skis. The file is not flushed: a change that is lost proves nothing.
func (s *undeliveredStamp) updateKeys(skis []model.SKI) undeliveredKeys {
	if !slices.Equal(skis, s.keys.SKIs) {
		s.keys = undeliveredKeys{}
		if s.writer.RunWrite(s.path, func() error { return os.WriteFile(s.path, []byte{'\n'}, 0o600) }) == nil {
			s.keys = undeliveredKeys{skis, s.readStamp()}
		}
	}
	return s.keys
}

func (m *member) listUndeliveredKeys() (skis []model.SKI) {
	for _, name := range slices.Sorted(maps.Keys(m.routers)) {
		if ski := m.routers[name].machine.FindUndeliveredKey(); !ski.IsZero() {
			skis = append(skis, ski)
		}
	}
	return skis
}
