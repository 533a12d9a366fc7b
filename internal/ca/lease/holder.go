package lease

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"pathseal.example/pathseal/internal/base/host"
)

// DescribeHolder returns the holder of a process with the given name and API address, which may be empty.
// No other running process has the same: two hosts can share a host name and an address, such as the
// wildcard, but only one process of a network namespace can listen on it.
func DescribeHolder(name, apiAddress string) string {
	hostName, _ := os.Hostname() // An empty name only makes the description less specific.
	bootID, bootErr := host.ReadBootID()
	namespace, namespaceErr := os.Readlink("/proc/self/ns/net")
	instance := string(bootID) + namespace
	if apiAddress == "" || errors.Join(bootErr, namespaceErr) != nil {
		instance = rand.Text()
	}
	if apiAddress == "" {
		apiAddress = fmt.Sprint("process ", os.Getpid())
	}
	digest := sha256.Sum256([]byte(instance))
	return fmt.Sprintf("%s (%s on host %s, instance %x)", name, apiAddress, hostName, digest[:4])
}
