package cryptobench

import (
	"context"
	"errors"
	"testing"
)

func TestRunMeasuresEveryOperation(t *testing.T) {
	result, err := Run(t.Context(), Options{WarmUpCount: 100, SignatureCount: 301, BatchLength: 64, Seed: 1}, nil)
	if err != nil || result.Backend == "" ||
		min(result.VerifyNS, result.ColdVerifyNS, result.SignNS, result.StdlibVerifyNS, result.StdlibSignNS) <= 0 {
		t.Fatalf("Run = %+v, %v; expected positive durations", result, err)
	}
}

func TestRunStopsWhenCanceled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := Run(ctx, Options{WarmUpCount: 100, SignatureCount: 1 << 30, BatchLength: 1}, nil); !errors.Is(err, context.Canceled) {
		t.Fatalf("error = %v, expected context.Canceled", err)
	}
}
