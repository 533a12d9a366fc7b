package rpki

import "time"

// This file lets a later process continue with the fallback sets of a Validator.

// ListFallbackObjects returns, by URI, the objects of the last validation's fallback sets that differ from the current ones.
func (v *Validator) ListFallbackObjects() map[string][]byte {
	objects := map[string][]byte{}
	for _, ca := range v.fallbackCAs {
		directoryURI, set := ca.certificate.RepositoryURI, ca.accepted
		addObject := func(name string, stored storedObject) {
			if v.directories[directoryURI].getContent().files[name].hash != stored.hash {
				objects[directoryURI+name] = stored.content
			}
		}
		for name, stored := range set.signedLists {
			addObject(name, stored)
		}
		for _, object := range set.objects {
			addObject(object.name, object.storedObject)
		}
	}
	return objects
}

// RestoreFallbackSets validates objects, keyed by rsync URI, at time now, and then removes all objects. The complete
// sets among them stay as the fallback of their CAs, and their manifest numbers as the lowest that later ones may have.
func (v *Validator) RestoreFallbackSets(objects map[string][]byte, now time.Time) {
	v.ReplaceObjects(objects)
	v.Validate(now)
	v.ReplaceObjects(nil)
}
