package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"pathseal.example/pathseal/internal/crypto/p256"
	"pathseal.example/pathseal/internal/lab/bench/cryptobench"
	"pathseal.example/pathseal/internal/node/config"
)

func newBenchCryptoCommand() *cobra.Command {
	var options cryptobench.Options
	var tableBudgetMiB uint16
	command := &cobra.Command{
		Use:   "crypto",
		Short: "Time P-256 verification and signing on one core against crypto/ecdsa",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if min(options.SignatureCount, options.WarmUpCount, options.BatchLength) < 1 {
				return &config.InputError{Err: fmt.Errorf("--prefixes (%d), --warm-up (%d) and --batch (%d) must be positive",
					options.SignatureCount, options.WarmUpCount, options.BatchLength)}
			}
			p256.SetTableBudget(int(tableBudgetMiB) << 20)
			result, err := cryptobench.Run(command.Context(), options, newProgress(command))
			if err != nil {
				return err
			}
			return printResult(command, result, func(output *textOutput) {
				output.addLine("Backend %s, %d Zipf-distributed keys, batches of %d, %d MiB of tables",
					result.Backend, cryptobench.KeyCount, options.BatchLength, result.TableBytes>>20)
				output.addRow("OPERATION", "PATHSEAL", "CRYPTO/ECDSA", "SPEEDUP")
				addTimes := func(operation string, batched, standard float64) {
					output.addRow(operation, fmt.Sprintf("%.0f ns", batched), fmt.Sprintf("%.0f ns", standard),
						fmt.Sprintf("%.1fx", standard/batched))
				}
				addTimes("verify", result.VerifyNS, result.StdlibVerifyNS)
				addTimes("verify, cold tables", result.ColdVerifyNS, result.StdlibVerifyNS)
				addTimes(fmt.Sprintf("verify, %d with hints", cryptobench.HintedBatchLength), result.HintedVerifyNS, result.StdlibVerifyNS)
				addTimes("sign", result.SignNS, result.StdlibSignNS)
			})
		},
	}
	flags := command.Flags()
	flags.IntVar(&options.SignatureCount, "prefixes", 950_000, "signatures to time after the warm-up")
	flags.IntVar(&options.WarmUpCount, "warm-up", 950_000, "signatures in the first pass, which starts without tables")
	flags.IntVar(&options.BatchLength, "batch", 512, "signatures per call")
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the keys and messages")
	flags.Uint16Var(&tableBudgetMiB, "table-budget", p256.DefaultTableBudget>>20, "memory for verification tables, in `MiB`")
	return command
}
