package httpapi

import (
	"fmt"
	"net/http"

	"pathseal.example/pathseal/internal/model"
)

// ExplainMissingPath adds model.UpgradeAdvice to the error of a request for a path that every supported release serves.
func ExplainMissingPath(err error) error {
	if GetStatus(err) == http.StatusNotFound {
		return fmt.Errorf("%w: %s", err, model.UpgradeAdvice)
	}
	return err
}
