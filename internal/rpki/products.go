package rpki

import (
	"slices"
	"time"

	"pathseal.example/pathseal/internal/rpki/aspa"
)

// products is what the objects of one set yield after the time and revocation checks.
type products struct {
	// The result holds from checkedAt until before changesAt, which is zero if time cannot change it.
	checkedAt, changesAt time.Time
	// routerKeys are sorted, and have the expiry of their own certificate.
	routerKeys []RouterKey
	roas       []*checkedObject
	aspas      []aspa.Record
	children   []*Certificate
	rejections []rejection
}

// getProducts checks the objects again only once now has passed the start or end of a validity period, or has moved back.
func (s *objectSet) getProducts(now time.Time) *products {
	if known := s.products; known != nil && !now.Before(known.checkedAt) && (known.changesAt.IsZero() || now.Before(known.changesAt)) {
		return known
	}
	result := &products{checkedAt: now}
	for _, object := range s.objects {
		err := object.err
		if err == nil && s.crl.IsRevoked(object.serialNumber) {
			err = errRevoked
		}
		if err == nil {
			err = checkValidity(object.validity, now, &result.changesAt)
		}
		switch {
		case err != nil:
			result.rejections = append(result.rejections, rejection{object, err})
		case object.aspaRecord != nil:
			result.aspas = append(result.aspas, *object.aspaRecord)
		case object.routerKeys != nil:
			result.routerKeys = append(result.routerKeys, object.routerKeys...)
		case object.certificate != nil:
			result.children = append(result.children, object.certificate)
		default:
			result.roas = append(result.roas, object)
		}
	}
	slices.SortFunc(result.routerKeys, compareRouterKeys)
	s.products = result
	return result
}
