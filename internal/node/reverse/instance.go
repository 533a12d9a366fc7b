package reverse

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"time"
)

// instanceFormat has an instance's identifier and a number of milliseconds: its age in a header, and its Unix time in a file.
const instanceFormat = "%x %d"

// instanceHeaders name the dialling process and its data directory. The latter outlasts a stop of the router.
var instanceHeaders = [...]string{"Pathseal-Process", "Pathseal-Data-Directory"}

// Instance is a process or a data directory. A router has one of each at a time, so two that overlap show a copy of its TLS key.
type Instance struct {
	id        uint64
	createdAt time.Time
}

// instances has an element for each of instanceHeaders.
type instances [len(instanceHeaders)]Instance

func newInstance() Instance { return Instance{rand.Uint64(), time.Now()} }

// LoadInstance returns the instance in the file at path. It replaces a missing or damaged file with a new instance.
func LoadInstance(path string) Instance {
	var id uint64
	var unixMilliseconds int64
	data, _ := os.ReadFile(path)
	if _, err := fmt.Sscanf(string(data), instanceFormat+"\n", &id, &unixMilliseconds); err == nil {
		return Instance{id, time.UnixMilli(unixMilliseconds)}
	}
	created := newInstance()
	// Rounding up keeps the age from exceeding the true one. A full disk must not keep the router from routing.
	_ = os.WriteFile(path, fmt.Appendf(nil, instanceFormat+"\n", created.id, created.createdAt.UnixMilli()+1), 0o600)
	return created
}

func (s instances) writeHeaders(header http.Header) {
	for index, name := range instanceHeaders {
		if s[index] != (Instance{}) {
			header.Set(name, fmt.Sprintf(instanceFormat, s[index].id, time.Since(s[index].createdAt).Milliseconds()))
		}
	}
}

// readInstances gives creation times that are not before the true ones. A missing header gives a new instance with the id 0.
func readInstances(header http.Header) (read instances) {
	for index, name := range instanceHeaders {
		var ageMilliseconds int64
		_, _ = fmt.Sscanf(header.Get(name), instanceFormat, &read[index].id, &ageMilliseconds)
		read[index].createdAt = time.Now().Add(-time.Duration(ageMilliseconds) * time.Millisecond)
	}
	return read
}

// overlapsWith reports whether one of s already existed at answeredAt, when a different, known one of other answered the CA.
func (s instances) overlapsWith(other instances, answeredAt time.Time) bool {
	for index, instance := range s {
		if other[index].id != 0 && instance.id != other[index].id && instance.createdAt.Before(answeredAt) {
			return true
		}
	}
	return false
}
