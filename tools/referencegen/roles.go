package main

import (
	"errors"
	"os"
	"reflect"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/daemon"
	"pathseal.example/pathseal/internal/repo"
	"pathseal.example/pathseal/internal/router"
)

// role is one kind of configuration file.
type role struct {
	heading, introduction string
	// reloadTag applies to the settings that have none.
	reloadTag string
	// loadMinimalFile returns a file with the required settings of each table, before and after the daemon has applied its defaults.
	loadMinimalFile func() (written, loaded reflect.Value, err error)
}

const commonSettings = "data_directory = 'data'\ntls = { ca_file = 'ca.pem', cert_file = 'cert.pem', key_file = 'key.pem' }\n"

var roles = []role{
	{"Every role", "Each file below also takes these settings.", "restart", newLoader("", func(path string) (*daemon.Common, error) {
		var settings daemon.Common
		return &settings, config.Load(path, &settings)
	})},
	{"Router", "The file of `pathseal router run`. [Router](router.md) and [Routing policy](policy.md) have examples.", "", newLoader(`
		asn = 64500
		router_id = "192.0.2.1"
		listen = "192.0.2.1:179"
		cache = [{ address = "192.0.2.2:3323" }]
		roa_source = [{ address = "192.0.2.2:323" }]
		bmp_station = [{ address = "192.0.2.2:1790" }]
		prefix_list = [{ name = "list", prefixes = [] }]
		policy = [{ name = "policy", rule = [{ action = "accept" }] }]
		peer = [{ address = "192.0.2.3:179", asn = 64501, role = "peer", bfd = true }]`, router.LoadConfig)},
	{"Cache", "The file of `pathseal cache run`. [Cache](cache.md) has an example.", "restart", newLoader(`
		listen = "192.0.2.2:3323"
		tal_file = "pathseal.tal"
		repository = ["192.0.2.4:8443"]`, cache.LoadConfig)},
	{"CA", "The file of `pathseal ca run`, for a member's CA, the trust anchor or a hosting process. " +
		"A hosting process's reload reads only `hosted_directory` again.", "", newLoader(`
		asn = 64500
		key_file = "rpki-key.pem"
		certificate_file = "rpki-cert.pem"
		repository = ["192.0.2.4:8443"]
		roa = [{ prefix = "198.51.100.0/24" }]
		aspa = [{ providers = [64501] }]
		router = [{ name = "router", address = "192.0.2.1:8443" }]
		cache = [{ address = "192.0.2.2:3323" }]
		removed_router = [{ name = "removed", time = 2027-01-01T00:00:00Z }]`, ca.LoadConfig)},
	{"Replica", "The file of `pathseal repo run`. Publication, RRDP, reports and Raft all use `api_listen`.", "", newLoader(`
		api_listen = "192.0.2.4:8443"
		replica = [{ name = "repo1", address = "192.0.2.4:8443" }]`, repo.LoadConfig)},
}

func newLoader[T any](text string, loadConfig func(path string) (*T, error)) func() (reflect.Value, reflect.Value, error) {
	return func() (written, loaded reflect.Value, err error) {
		file, err := os.CreateTemp("", "referencegen-*.toml")
		if err != nil {
			return written, loaded, err
		}
		_, writeErr := file.WriteString(commonSettings + text)
		var decoded T
		_, decodeErr := config.Decode(file.Name(), &decoded)
		settings, loadErr := loadConfig(file.Name())
		err = errors.Join(writeErr, decodeErr, loadErr, file.Close(), os.Remove(file.Name()))
		return reflect.ValueOf(decoded), reflect.Indirect(reflect.ValueOf(settings)), err
	}
}
