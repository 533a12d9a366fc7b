package cli

import (
	"testing"

	"pathseal.example/pathseal/internal/lab/labtest"
)

// startOfflineFederation creates a federation with the member AS64500, and starts no daemon.
func startOfflineFederation(t *testing.T) *labtest.Shell {
	t.Parallel()
	shell := labtest.StartShell(t, labtest.GetBinary(t))
	shell.Run(guideFunctions + `
pathseal federation init federation --repository rpki.example.net
pathseal member request as64500 --asn 64500 --output request.json
certify_member() { pathseal federation certify federation request.json --asn 64500 --output response.json "$@"; }
certify_member --prefix 198.51.100.0/24,2001:db8::/32
pathseal member install as64500 response.json
`)
	return shell
}

func TestCertifyReplacesOnlyTheListsThatItIsGiven(t *testing.T) {
	startOfflineFederation(t).Run(`
pathseal member request as64501 --asn 64501 --output other-request.json
probe_prefix() { pathseal federation certify federation other-request.json --asn 64501 --replace --prefix "$1" --output other.json; }
certify_member --replace --additional-asn 64496
has_output 'overlaps the addresses of AS64500' probe_prefix 198.51.100.0/25
has_output 'overlaps the addresses of AS64500' probe_prefix 2001:db8::/48
has_output 'keeps its additional ASNs' certify_member --replace --prefix 192.0.2.0/24
has_output '64496 64500' pathseal federation members federation
lacks_output overlaps probe_prefix 198.51.100.0/25
certify_member --replace --additional-asn "" --prefix ""
lacks_output 64496 pathseal federation members federation
lacks_output overlaps probe_prefix 192.0.2.0/24
`)
}

func TestInvalidMemberFileBlocksOnlyThatMembersEnrolment(t *testing.T) {
	startOfflineFederation(t).Run(`
truncate --size 300 federation/members/as64500.pem
pathseal member request as64501 --asn 64501 --output other-request.json
pathseal federation certify federation other-request.json --asn 64501 --prefix 203.0.113.0/24 --output other.json
has_output as64500.pem certify_member --prefix 192.0.2.0/24
has_exit_code 2 certify_member --prefix 192.0.2.0/24
`)
}
