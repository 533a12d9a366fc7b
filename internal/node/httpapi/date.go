package httpapi

import (
	"net/http"
	"time"
)

func setDate(header http.Header, instant time.Time) {
	header.Set("Date", instant.UTC().Format(http.TimeFormat))
}

// ParseDate returns the time in the Date header, or the zero time.
func ParseDate(header http.Header) time.Time {
	instant, _ := http.ParseTime(header.Get("Date"))
	return instant
}
