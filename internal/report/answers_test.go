package report

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"pathseal.example/pathseal/internal/base/sortedset"
	"pathseal.example/pathseal/internal/model"
	"pathseal.example/pathseal/internal/node/api"
)

func TestAnswersAreNormalizedFromAnyOrder(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	for range 2000 {
		answers := make([]api.ProbeAnswer, random.IntN(60))
		disorder := 1 + random.Uint32N(30)
		for index := range answers {
			answers[index] = api.ProbeAnswer{Key: model.KeyID{ASN: uint32(index/3) + random.Uint32N(disorder)}, ProbeRound: random.Uint64N(40)}
		}
		require.True(t, slices.Equal(sortedset.New(answers, compareAnswers), normalizeAnswers(answers)))
	}
}
