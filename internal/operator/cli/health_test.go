package cli

import "testing"

func TestOnePeerDownIsCriticalOnlyWithoutAnotherSession(t *testing.T) {
	startGuideFederation(t).Run(`
pathseal tls issue as64501 router lulea --output as64501/tls/lulea
sed 's/kiruna/lulea/g; s/127.0.3.1\b/127.0.3.2/; /^signature_format/d; s/bgpsec = true/bgpsec = false/' \
  as64501/kiruna.toml >as64501/lulea.toml
printf '[[peer]]\naddress = "127.0.3.2:1790"\nasn = 64501\nrole = "peer"\n' >>as64500/umea.toml
start_daemon router as64501/lulea
pathseal config reload router
wait_until has_output '127.0.3.2.* established' pathseal peer list umea
kill -KILL "$(cat as64501/lulea.pid)"
wait_until has_output 'warning.*peer_down' pathseal health
pathseal health
kill -KILL "$(cat as64501/kiruna.pid)"
wait_until has_output 'critical.*peer_down' pathseal health
`)
}
