package cli

import "testing"

func TestKeyReportKeepsEveryCompromiseAcrossARestoreAndAnEnrolment(t *testing.T) {
	startGuideFederation(t).Run(`
show_report() { pathseal key report --csv --server 127.0.1.2:8443 --credentials federation/tls/operator "$@"; }
find_active_key() { pathseal key list umea | grep ' active ' | cut -d' ' -f1; }
format_time() { date -u -d "$1" +%FT%TZ; }

# The limit is the federation's, and a restored CA with an edited log hides no emergency.
pathseal ca backup backup --config as64500/ca.toml
first_key=$(find_active_key)
pathseal rollover start umea --emergency --quarantine --wait --reason 'stolen disk' --suspected-at "$(format_time '-10 minutes')"
pathseal rollover start umea --wait
stop_daemon as64500/ca; rm -r as64500/data/ca; : >backup/events.jsonl
pathseal ca restore backup --config as64500/ca.toml
sed -i '1i key_lifetime = "240h"' as64500/ca.toml
start_daemon ca as64500/ca
pathseal health --wait 1m
wait_until show_report
has_output "^emergency,compliant,64500,umea,$first_key,.*,0\.1[67].*,1\.0000,.*/operator/anna,stolen disk" show_report
has_output '^key,compliant,64500,umea,.*,720\.0000,' show_report

second_key=$(find_active_key)
pathseal key revoke $second_key --reason 'in a log file'
has_output "^emergency,compliant,64500,umea,$second_key,.*,emergency,.*,in a log file" show_report

pathseal federation revoke federation --asn 64501
has_output '^emergency,compliant,64501,,,.*,member,' show_report
stop_daemon as64501/ca; rm -r as64501/{rpki-key.pem,rpki-cert.pem,tls-authority.json,data/ca}
pathseal member request as64501 --asn 64501 --output as64501-request.json
pathseal federation certify federation as64501-request.json --asn 64501 --prefix 203.0.113.0/24 --output as64501-response.json
pathseal member install as64501 as64501-response.json
pathseal tls issue as64501 ca ca --output as64501/tls/ca
pathseal tls issue as64501 cache cache1 --output as64501/tls/cache1
pathseal tls issue as64501 router kiruna --output as64501/tls/kiruna
start_daemon ca as64501/ca
wait_until has_output '\* valid' pathseal route show umea 203.0.113.0/24
wait_until show_report

# The hour starts at the suspicion.
wait_until has_output ' active ' pathseal key list umea
pathseal rollover start umea --emergency --wait --suspected-at "$(format_time '-61 minutes')"
has_exit_code 1 show_report
has_output '^emergency,exceeded,64500,umea,' show_report
has_exit_code 2 pathseal rollover start umea --emergency --suspected-at "$(format_time '+1 hour')"
has_exit_code 2 pathseal rollover start umea --suspected-at "$(format_time '-1 hour')"
`)
}
