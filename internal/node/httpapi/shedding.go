package httpapi

import (
	"context"
	"net/http"
	"strconv"
)

// headerShedTerm asks a client to prefer another server. Its value changes when the server has a new reason to ask.
const headerShedTerm = "Pathseal-Shed-Term"

type shedObserverKey struct{}

// WithShedObserver makes each request with the returned context pass the server's result of Mux.GetShedTerm to observe, unless it is 0.
func WithShedObserver(ctx context.Context, observe func(term uint64)) context.Context {
	return context.WithValue(ctx, shedObserverKey{}, observe)
}

func (m *Mux) setShedTerm(writer http.ResponseWriter, request *http.Request) {
	if m.GetShedTerm != nil {
		if term := m.GetShedTerm(request); term != 0 {
			writer.Header().Set(headerShedTerm, strconv.FormatUint(term, 10))
		}
	}
}

func observeShedTerm(ctx context.Context, response *http.Response) {
	if header := response.Header.Get(headerShedTerm); header != "" {
		observe, _ := ctx.Value(shedObserverKey{}).(func(uint64))
		if term, err := strconv.ParseUint(header, 10, 64); err == nil && observe != nil {
			observe(term)
		}
	}
}
