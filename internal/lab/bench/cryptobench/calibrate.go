package cryptobench

import "context"

const calibrationRunCount = 8

// Calibrate gives other benchmarks the backend and the crypto/ecdsa times for their targets.
// It keeps the fastest of several short runs, because a slow one would loosen those targets.
func Calibrate(ctx context.Context) (Result, error) {
	options := Options{WarmUpCount: 1, SignatureCount: sampleLength, BatchLength: sampleLength}
	fastest, err := Run(ctx, options, nil)
	for run := 1; run < calibrationRunCount && err == nil; run++ {
		var result Result
		result, err = Run(ctx, options, nil)
		fastest.StdlibVerifyNS = min(fastest.StdlibVerifyNS, result.StdlibVerifyNS)
		fastest.StdlibSignNS = min(fastest.StdlibSignNS, result.StdlibSignNS)
	}
	return fastest, err
}
