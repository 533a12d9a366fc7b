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
truncate --size 300 federation/members/as64500-*.request
pathseal member request as64501 --asn 64501 --output other-request.json
pathseal federation certify federation other-request.json --asn 64501 --prefix 203.0.113.0/24 --output other.json
has_output 'as64500-.*request' certify_member --prefix 192.0.2.0/24
has_exit_code 2 certify_member --prefix 192.0.2.0/24
`)
}

func TestRepeatedCertifyPrintsTheWarnings(t *testing.T) {
	startOfflineFederation(t).Run(`
pathseal member request as64501 --asn 64501 --output other-request.json
certify_other() { pathseal federation certify federation other-request.json --asn 64501 --prefix 198.51.100.0/25 --output other.json; }
certify_other
has_output 'overlaps the addresses of AS64500' certify_other
`)
}

func TestEnrolmentAfterRevocationCanBeRepeatedWithoutItsTLSRecord(t *testing.T) {
	startOfflineFederation(t).Run(`
has_output 'not confirmed' pathseal federation revoke federation --asn 64500 --wait 1ms
pathseal member request new --asn 64500 --output request.json
cp federation/tls-authority.json saved.json
certify_member
cp saved.json federation/tls-authority.json
certify_member
pathseal member install new response.json
`)
}

func TestInvalidConfigDoesNotRedirectFederationCommands(t *testing.T) {
	startOfflineFederation(t).Run(`
mkdir federation/certified
write_config() { printf '%s\n' 'trust_anchor = true' 'key_file = "rpki-key.pem"' "$@" > federation/ca.toml; }
write_config 'members_directory = "certified"' 'log_levle = "debug"' '[tls]' 'unknown = 1'
certify_member
test -f federation/certified/as64500-*.request
for line in 'members_directroy = "certified"' 'members_directory = "certified'; do
  write_config "$line"
  has_exit_code 2 certify_member --replace
  has_output 'cannot determine members_directory: .*ca.toml' certify_member --replace
done
has_output 'warning: cannot determine members_directory' pathseal federation revoke federation --asn 64500 --wait 1ms
rm federation/ca.toml
has_output pending pathseal federation members federation
`)
}

func TestTrustAnchorStartsOnlyWithTheMembersDirectoryOfTheCommands(t *testing.T) {
	startOfflineFederation(t).Run(`
mkdir federation/certified
printf '%s\n' 'trust_anchor = true' 'key_file = "rpki-key.pem"' 'certificate_file = "rpki-cert.pem"' 'members_directory = "certified"' \
  'data_directory = "data"' 'api_listen = "127.0.0.1:8443"' 'repository = ["127.0.0.1:8444"]' \
  'tls = { ca_file = "ca.pem", cert_file = "missing.pem", key_file = "missing.pem" }' > federation/anchor.toml
run_anchor() { pathseal ca run --config federation/anchor.toml; } # It fails at missing.pem if it accepts members_directory.
has_exit_code 2 run_anchor
has_output 'commands write to .*federation/members' run_anchor
cp federation/anchor.toml federation/ca.toml
has_output missing.pem run_anchor
echo invalid > federation/ca.toml
has_output missing.pem run_anchor
`)
}

func TestRepoInitReadsTheConfiguredMembersDirectory(t *testing.T) {
	startOfflineFederation(t).Run(`
mkdir federation/certified
printf '%s\n' 'trust_anchor = true' 'key_file = "rpki-key.pem"' 'members_directory = "certified"' > federation/ca.toml
printf '%s\n' 'data_directory = "data"' 'api_listen = "127.0.0.1:8443"' 'replica = [{ name = "repo1", address = "127.0.0.1:8443" }]' \
  'tls = { ca_file = "ca.pem", cert_file = "cert.pem", key_file = "key.pem" }' > repo.toml
init_repository() { pathseal repo init --config repo.toml --trust-anchor federation/rpki-cert.pem; }
init_repository
echo invalid > federation/certified/anchor-successions.json # A failed call also reports the error of this file.
has_output certified/anchor-successions.json init_repository
`)
}
