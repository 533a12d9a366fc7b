// Package api owns the paths and JSON types that Pathseal daemons and commands exchange.
// It contains no I/O.
package api
