package rollover

import (
	"crypto/sha1"
	"fmt"
	"time"
)

const (
	testASN   = 64500
	testCycle = 10 * time.Minute
)

var (
	testStart  = time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC)
	testPolicy = Policy{Cycle: testCycle, KeyLifetime: 30 * day}
)

func createMaterial(id uint64, now time.Time) Material {
	serial := fmt.Sprint(id)
	return Material{SKI: sha1.Sum([]byte(serial)), Serial: serial, ExpiresAt: now.Add(CertificateLifetime), PrivateKey: []byte(serial)}
}
