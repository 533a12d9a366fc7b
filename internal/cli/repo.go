package cli

import "github.com/spf13/cobra"
import "pathseal.example/pathseal/internal/repo"

func newRepoCommand() *cobra.Command {
	return newGroupCommand("repo", "Run and administer the replicated repository", newRunCommand(repo.Run))
}
