// Package gauges owns the reading of a router's metrics for the benchmarks.
package gauges

import (
	"context"
	"fmt"
	"net/http"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

// Sum adds the gauges called pathseal_router_NAME whose first label has labelValue, or all of them if that is empty.
type Sum func(name, labelValue string) int

// Fetch reads the metrics of the router at baseURL.
func Fetch(ctx context.Context, client *http.Client, baseURL string) (Sum, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, baseURL+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	return func(name, labelValue string) (sum int) {
		for _, metric := range families["pathseal_router_"+name].GetMetric() {
			if labelValue == "" || metric.GetLabel()[0].GetValue() == labelValue {
				sum += int(metric.GetGauge().GetValue())
			}
		}
		return sum
	}, err
}
