//go:build !amd64 || purego

package p256

func newAssemblyEngines() []engine { return nil }

func prefetchEntries([]reference) {}
