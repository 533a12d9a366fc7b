package cryptobench

import "context"

// Calibrate is a short Run that gives other benchmarks the crypto/ecdsa times for their targets.
func Calibrate(ctx context.Context) (Result, error) {
	return Run(ctx, Options{SignatureCount: 4096, BatchLength: 512}, nil)
}
