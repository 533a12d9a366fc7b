package publisher

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"pathseal.example/pathseal/internal/rpki"
	"pathseal.example/pathseal/internal/rpki/aspa"
)

// formatASPAName returns a file name that identifies the content.
func formatASPAName(record aspa.Record) string {
	digest := sha256.Sum256(fmt.Append(nil, record.Providers))
	return fmt.Sprintf("as%d-%x%s", record.Customer, digest[:16], rpki.ASPAExtension)
}

// IsASPAPublished reports whether the repository has acknowledged an object for record.
func (p *Publisher) IsASPAPublished(record aspa.Record) bool {
	point := p.point.Load()
	return point != nil && point.objects[formatASPAName(record)].certificate != nil
}

// addASPAs adds an object for each record whose customer the CA's certificate holds. It reuses each published one that is still good.
func (p *Publisher) addASPAs(objects objectSet, records []aspa.Record, now time.Time) error {
	point := p.point.Load()
	issuer := point.issuers[0]
	for _, record := range records {
		if !issuer.Certificate.Resources.ContainsASN(record.Customer) {
			continue
		}
		name := formatASPAName(record)
		if objects[name] = point.objects[name]; p.isReusable(objects[name], issuer, now) &&
			!p.state.Revocations.HasCertificate(objects[name].certificate) {
			continue
		}
		key, err := p.objectKeys.getKey(now)
		if err != nil {
			return err
		}
		der, err := issuer.IssueASPA(name, record, rpki.ObjectTemplate{Key: key, Validity: ComputeValidity(now, roaLifetime)})
		if err == nil {
			objects[name], err = parseObject(name, der)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// selectPublishedASPAs omits a changed record with the new ones. Its earlier version could reject the routes of a new provider.
func (p *Publisher) selectPublishedASPAs(records []aspa.Record) []aspa.Record {
	return slices.DeleteFunc(slices.Clone(records), func(record aspa.Record) bool { return !p.IsASPAPublished(record) })
}
