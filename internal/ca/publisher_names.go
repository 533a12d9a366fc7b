package ca

import "pathseal.example/pathseal/internal/ca/publisher"

// The names that these functions had before the publisher became a package.
var (
	computeValidity = publisher.ComputeValidity
	formatSerial    = publisher.FormatSerial
)
