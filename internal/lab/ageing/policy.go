package ageing

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/durable"
	"pathseal.example/pathseal/internal/router"
)

// A transit network tags the listed prefixes of its customers with a community on import, and prepends by that
// community on export. So the origin's set stays whole, and no export has to look at prefixes.
const (
	importPolicyName = "ageing-tag"
	exportPolicyName = "ageing-prepend"
	// unusedEntry matches no route. A list without entries is refused.
	unusedEntry = "0.0.0.0/32\n"
)

// table is a TOML table. Unlike router.Config, it gains no defaults that another release might refuse.
type table = map[string]any

func getListFileName(variant int) string { return fmt.Sprintf("ageing-%d.txt", variant) }

// writeLists writes the prefixes of customerASNs whose paths change in the first completedCount rounds.
func writeLists(directory string, plans map[uint32]*networkPlan, customerASNs []uint32, completedCount int) error {
	for variant := range VariantCount {
		text := []byte(unusedEntry)
		for _, asn := range customerASNs {
			for _, prefix := range slices.Concat(plans[asn].pathChanges[variant][:completedCount]...) {
				text = append(prefix.AppendTo(text), '\n')
			}
		}
		if err := os.WriteFile(filepath.Join(directory, getListFileName(variant)), text, 0o644); err != nil {
			return err
		}
	}
	return nil
}

// installPolicies adds the lists and policies to the configuration of node, unless it has them.
func installPolicies(m *inventory.Inventory, node *inventory.Node) error {
	path := m.ResolvePath(node.ConfigFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings table
	if err := toml.Unmarshal(text, &settings); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if slices.ContainsFunc(listTables(settings, "policy"), func(policy table) bool { return policy["name"] == exportPolicyName }) {
		return nil
	}
	var tagRules, prependRules []table
	for variant := range VariantCount {
		listName := fmt.Sprint("ageing-", variant)
		communities := []string{fmt.Sprint("64496:", 1+variant)}
		appendValue(settings, "prefix_list", table{"name": listName, "files": []string{getListFileName(variant)}})
		tagRules = append(tagRules, table{"prefix_list": listName, "add_communities": communities})
		// The providers of one network differ in their counts, so some prefixes move to another provider.
		prependCount := 1 + (variant+int(node.ASN))%VariantCount
		rule := table{"communities": communities, "remove_communities": communities, "prepend_count": prependCount}
		prependRules = append(prependRules, rule)
	}
	appendValue(settings, "policy", table{"name": importPolicyName, "rule": tagRules})
	appendValue(settings, "policy", table{"name": exportPolicyName, "rule": prependRules})
	for _, peer := range listTables(settings, "peer") {
		if peer["role"] == router.RoleCustomer {
			appendValue(peer, "import_policies", importPolicyName)
		}
		if peer["asn"] != int64(node.ASN) {
			appendValue(peer, "export_policies", exportPolicyName)
		}
	}
	text, err = toml.Marshal(settings)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, text, 0o640)
}

func appendValue(parent table, key string, value any) {
	values, _ := parent[key].([]any)
	parent[key] = append(values, value)
}

func listTables(parent table, key string) (tables []table) {
	values, _ := parent[key].([]any)
	for _, value := range values {
		if child, isTable := value.(table); isTable {
			tables = append(tables, child)
		}
	}
	return tables
}
