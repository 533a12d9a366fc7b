package cli

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/jointoken"
)

// joinFunctions extends guideFunctions. is_refused requires the cause, and that the command leaves no file.
const joinFunctions = `
is_refused() {
  local cause=$1; shift
  has_exit_code 1 pathseal join "$@" --directory refused/nested 2>.refusal && grep -E -- "$cause.*nothing was changed" .refusal &&
    test ! -e refused
}
create_token() { pathseal token create "$@"; }
get_token_id() { pathseal token list | awk -v name="$1" '$3 == name { print $1 }'; }
`

func TestMemberGuide(t *testing.T) {
	t.Parallel()
	if err := exec.CommandContext(t.Context(), "unshare", "--net", "--mount", "true").Run(); err != nil && os.Getenv("CI") == "" {
		t.Skipf("creating namespaces requires root: %v", err)
	}
	shell := labtest.StartShell(t, labtest.GetBinary(t))
	const guide = manualDirectory + "member-guide.md"
	joinScript := labtest.ExtractScript(t, guide, "Check and protect your prefixes")
	require.Len(t, strings.Split(strings.TrimSpace(joinScript), "\n"), 4, "the commands from nothing to a signed route")
	federationScript := labtest.ExtractScript(t, manualDirectory+"deployment.md", "Enrol a router")
	for name, text := range map[string]string{
		"functions.sh":  guideFunctions,
		"federation.sh": strings.ReplaceAll(federationScript, "127.0.", "198.18."),
		"join.sh":       joinScript,
		"check.sh":      strings.TrimPrefix(labtest.ExtractScript(t, guide, ""), joinScript),
		"unit":          string(testutil.Must(os.ReadFile("../../../packaging/pathseal.service.in"))),
		"hosts.sh":      string(testutil.Must(os.ReadFile("testdata/member-guide-hosts.sh"))),
	} {
		require.NoError(t, os.WriteFile(filepath.Join(shell.Directory, name), []byte(text), 0o600))
	}
	output := shell.Run("unshare --net bash -eux hosts.sh")
	require.Contains(t, output, "umea: scheduled rollover done")
	t.Log(regexp.MustCompile(`(?m)^from the first command.*`).FindString(output))
}

func TestRouterAndCacheJoinAMembersOwnCA(t *testing.T) {
	startGuideFederation(t).Run(joinFunctions + `
pathseal join "$(create_token cache cache2)" --directory joined --listen 127.0.2.21 --api-listen 127.0.2.21:8443
start_daemon cache joined/cache
create_token router lulea | pathseal join - --directory joined --listen 127.0.2.2:1790 --api-listen 127.0.2.2:8443 \
  --cache 127.0.2.21 --originate 192.0.2.0/24,2001:db8::/32 --provider AS64501@127.0.3.1:1790 --signature-format packed
cat joined/router.toml
test "$(grep -c pathseal://federation/cache/ joined/router.toml)" = 2
sed -i '/^\[\[peer\]\]/a local_address = "127.0.2.2"' joined/router.toml
printf '[[peer]]\naddress = "127.0.2.2:1790"\nasn = 64500\nrole = "customer"\n' >>as64501/kiruna.toml
kill -HUP "$(cat as64501/kiruna.pid)"
start_daemon router joined/router
wait_until has_output '\* valid' pathseal route show kiruna 192.0.2.0/24 --server 127.0.3.1:8443 --credentials as64501/tls/operator
pathseal health --wait 1m --server 127.0.2.10:8443,127.0.2.21:8443,127.0.2.2:8443
timeout 60 pathseal rollover start lulea --emergency --wait

# The CA's file does not list the router, which is no difference.
lacks_output config_differs pathseal health
lacks_output lulea pathseal ca apply-config ca
has_output 'already enrolled' create_token router lulea

# New credentials keep the configuration, and the router uses them without a restart. They revoke the earlier ones.
cp -r joined before
token=$(create_token router lulea --replace)
has_output 'exists and would be kept' pathseal join "$token" --directory joined --originate 192.0.2.0/25
has_output 'is unchanged' pathseal join "$token" --directory joined
cmp before/router.toml joined/router.toml
has_exit_code 1 cmp before/router-tls/key.pem joined/router-tls/key.pem
has_reconnected() { pathseal view show lulea --server 127.0.2.2:8443 && (($(grep -c '"connected to the CA' joined/router.log) == 2)); }
wait_until has_reconnected
has_exit_code 1 pathseal health --server 127.0.2.10:8443 --credentials before/router-tls
grep -q '"actor":"pathseal://as64500/router/lulea".*POST /v1/router-connection' as64500/ca.log

# A copy of the credentials does not displace a connected router.
cp joined/router-tls/* before/router-tls
sed -i 's/127.0.2.2:/127.0.2.3:/; /^\[\[peer\]\]/,$d' before/router.toml; rm -r before/router-data
start_daemon router before/router
wait_until grep -q 'is already connected from' before/router.log
timeout 60 pathseal rollover start lulea --wait
has_output router_connected_twice pathseal health
stop_daemon before/router

token=$(create_token router lulea --replace)
pathseal peer shutdown lulea 127.0.3.1:1790 --server 127.0.2.2:8443
stop_daemon joined/router
pathseal ca decommission-router lulea
has_exit_code 2 pathseal ca decommission-router lulea
is_refused 'decommissioning of its router' "$token"
wait_until lacks_output 'lulea .*(active|standby|draining)' pathseal key list
pathseal ca enrol-router lulea --dials-ca
start_daemon router joined/router
wait_until has_output 'lulea .*active' pathseal key list
`)
}

func TestJoinUndoesNoRevocationAndReplacesARouter(t *testing.T) {
	startGuideFederation(t).Run(joinFunctions + `
# A revocation of the holder ends its earlier token, but not a later one.
earlier=$(create_token operator bo)
pathseal tls revoke operator bo
later=$(create_token operator bo)
is_refused 'revoked with the credentials of pathseal://as64500/operator/bo' "$earlier"
has_output 'bo +revoked' pathseal token list

# The hosts that lose a race get no certificate.
joins=(); for index in 1 2 3 4; do pathseal join "$later" --directory racer$index & joins+=($!); done
for join in "${joins[@]}"; do wait "$join" || true; done
test "$(pathseal tls list | grep -cE 'bo .*valid')" = 1
pathseal key list --credentials racer?

# The files of another holder stay.
cp -r as64501 other; rm -r other/tls
has_exit_code 2 pathseal join "$(create_token operator cy)" --directory other
cmp as64501/ca.pem other/ca.pem

# The replaced host stays connected until the join, and the next key goes to its successor.
join_router() { pathseal join "$(create_token router lulea "${@:3}")" --directory "$1" --listen "$2:1790" --api-listen "$2:8443"; }
join_router old 127.0.2.2
start_daemon router old/router
wait_until has_output 'lulea .*active' pathseal key list
timeout 60 pathseal rollover start lulea --emergency --quarantine --wait
join_router new 127.0.2.3 --replace
start_daemon router new/router
timeout 60 pathseal rollover start lulea --wait
count_keys() { grep -c '"POST /v1/signing-key"' "$1/router.log"; }
test "$(count_keys old) $(count_keys new)" = "1 1"

# A decommissioned router does not return with its name.
pathseal ca decommission-router lulea
join_router third 127.0.2.4
has_exit_code 1 pathseal health --server 127.0.2.10:8443 --credentials new/router-tls
test "$(pathseal tls list | grep -cE 'lulea .*valid')" = 1
`)
}

func TestRouterJoinRevokesUnrecordedCredentialsAndKeepsTheEnrolledSettings(t *testing.T) {
	startGuideFederation(t).Run(joinFunctions + `
pathseal federation certify federation as64500-request.json --asn 64500 --additional-asn 64496 --replace --output response.json
mkdir copy; cp as64500/{ca.pem,tls-authority.json} copy
pathseal tls issue copy router lulea --output earlier
token=$(wait_until create_token router lulea --router-asn 64496)
pathseal join "$token" --directory first --listen 127.0.2.2:1790 --api-listen 127.0.2.2:8443
has_output 'remote error: tls' pathseal health --server 127.0.2.10:8443 --credentials earlier

# The CA calls this router, which keeps its file in the next join.
sed -i '/^cas = /d' first/router.toml
pathseal ca enrol-router lulea 127.0.2.2:8443 --asn 64496
pathseal join "$(create_token router lulea --replace)" --directory first
start_daemon router first/router
wait_until has_output '64496 +lulea +active' pathseal key list

pathseal join "$(create_token router lulea --replace)" --directory second
grep -x 'asn = 64496' second/router.toml
token=$(create_token router lulea --replace)
pathseal federation certify federation as64500-request.json --asn 64500 --additional-asn '' --replace --output response.json
wait_until has_output 'another --router-asn' create_token router lulea --replace
has_output 'another --router-asn' pathseal join "$token" --directory refused
pathseal join "$(create_token router lulea --replace --router-asn 64500)" --directory third
grep -x 'asn = 64500' third/router.toml
`)
}

func TestJoinedCacheGetsTheCurrentLocator(t *testing.T) {
	startGuideFederation(t).Run(joinFunctions + `
roll_anchor_key() { pathseal ca rollover trust-anchor --wait "$@" --server 127.0.1.10:8443 --credentials federation/tls/operator; }
roll_anchor_key; roll_anchor_key --finish
has_exit_code 1 cmp federation/pathseal.tal as64500/pathseal.tal
pathseal join "$(create_token cache cache2)" --directory joined
cmp federation/pathseal.tal joined/cache-tls/pathseal.tal
`)
}

func TestTokenIsSingleUseAcrossRestartTakeoverAndRestore(t *testing.T) {
	shell := startGuideFederation(t)
	shell.Run(joinFunctions + `
pathseal ca backup backup --config as64500/ca.toml
cp -r as64500 standby; rm -r standby/data
pathseal tls issue standby ca standby --output standby/tls/standby
sed -i 's#tls/ca/#tls/standby/#g; s/127.0.2.10:/127.0.2.11:/' standby/ca.toml
start_daemon ca standby/ca
export PATHSEAL_SERVER=127.0.2.11:8443,127.0.2.10:8443
pathseal health --wait 1m

used=$(create_token operator bo); interrupted=$(create_token router lulea); late=$(create_token operator late)
revoked=$(create_token operator revoked); pathseal token revoke "$(get_token_id revoked)"
short=$(create_token operator short --lifetime 1s)
has_output 'mistyped' pathseal join "${used%?}" --directory refused
has_exit_code 2 pathseal join "$used" --directory refused --originate 192.0.2.0/24
has_exit_code 2 pathseal join "$interrupted" --directory refused --peer 64501@127.0.3.1 --peer 64501@127.0.3.1
has_exit_code 2 pathseal join "$used" --directory as64500/tls/operator
test ! -e refused
HOME=$PWD/home pathseal join "$used"
env -u PATHSEAL_SERVER -u PATHSEAL_CREDENTIALS HOME="$PWD/home" pathseal schedule freeze
has_output 'has been used' pathseal token revoke "$used"

# The CA has answered, but the host cannot write the answer.
mkdir -p joined/router-tls/ca.pem
has_output 'repeat the command on this host' pathseal join "$interrupted" --directory joined --peer 64501@127.0.3.1
rmdir joined/router-tls/ca.pem
wait_until has_output 'short +expired' pathseal token list

check_tokens() {
  is_refused 'already used at .* from 127' "$used"
  is_refused 'already used' "$interrupted"
  is_refused 'expired at' "$short"
  is_refused 'was revoked' "$revoked"
  rm -rf repeated; cp -r joined repeated
  pathseal join "$interrupted" --directory repeated --peer 64501@127.0.3.1
  pathseal config check repeated/router.toml
  cp -n repeated/router-tls/cert.pem first-cert.pem; cmp repeated/router-tls/cert.pem first-cert.pem
}
check_tokens
stop_daemon as64500/ca; start_daemon ca as64500/ca
check_tokens
pathseal ca takeover standby
check_tokens
has_output 'operator +bo .*valid' pathseal tls list
for directory in as64500 standby; do stop_daemon $directory/ca; done
has_output 'no CA of AS64500 has accepted' pathseal join "$late" --directory refused --wait 100ms
test ! -e refused
rm -r as64500/{ca.toml,rpki-key.pem,rpki-cert.pem,tls-authority.json,ca.pem,pathseal.tal,tls/ca,data/ca}
pathseal ca restore backup --config as64500/ca.toml
start_daemon ca as64500/ca
export PATHSEAL_SERVER=127.0.2.10:8443
wait_until pathseal ca takeover
check_tokens
pathseal join "$late" --directory late
create_token cache cache2
is_refused 'expired at' "$short" # The CA has dropped it.

# Another member's CA gets no secret, and its operator no token.
is_refused 'not the CA that issued' "$(create_token operator misled --ca 127.0.3.10:8443)"
has_output 'misled +unused' pathseal token list
has_output 'not authorized' create_token operator intruder --credentials federation/tls/operator
has_exit_code 2 create_token ca second

# A revocation ends the repetitions, and the tokens of the revoked operator.
inherited=$(create_token operator heir --credentials late)
pathseal tls revoke as64500 operator late
pathseal tls revoke as64500 router lulea
wait_until has_output 'heir +revoked' pathseal token list
is_refused 'revoked with the credentials of its creator' "$inherited"
wait_until has_output 'credentials that it gave are revoked' pathseal join "$interrupted" --directory joined
create_token viewer vera >token
`)
	guessed := testutil.Must(jointoken.Parse(string(testutil.Must(os.ReadFile(filepath.Join(shell.Directory, "token"))))))
	guessed.Secret[0]++
	shell.Run("is_refused 'does not know this token' " + guessed.Encode() + `
iconv --to-code UTF-16 token | pathseal join - --directory viewer
pathseal token list --credentials viewer
has_exit_code 1 create_token operator promoted --credentials viewer
`)
}
