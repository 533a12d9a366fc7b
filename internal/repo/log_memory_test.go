package repo

import (
	"context"
	"errors"
	"net/http"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/authority"
	"pathseal.example/pathseal/internal/base/testutil"
	"pathseal.example/pathseal/internal/ledger"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/httpapi"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/rpki/publication"
)

var errReplyLost = errors.New("the reply is lost")

// memoryRepository is a replica's validation and state machine without Raft, leases and HTTP. It implements logclient.Repository.
type memoryRepository struct {
	*state
	server writeServer
	// losesNextReply makes the next write take effect and fail.
	losesNextReply bool
}

func newMemoryRepository(initial *state) *memoryRepository {
	return &memoryRepository{state: initial, server: writeServer{replica: &replica{}}}
}

// applyProposal passes proposal through its encoding, as Raft does.
func (m *memoryRepository) applyProposal(proposal *command) {
	proposal.Epoch = m.Position.Epoch
	next := m.applyCommand(testutil.Must(decodeRecord[command](testutil.Must(encodeRecord(proposal)))))
	if next == m.state {
		panic("a command has no effect on the state that it was validated against")
	}
	m.state = next
}

func (m *memoryRepository) ReadLog(_ context.Context, read api.LogRead) (api.LogPage, error) {
	return read.BuildPage(m.getLog(read.Log).Chain, m.Position.Epoch, time.Now()), nil
}

func (m *memoryRepository) WriteLog(_ context.Context, input publication.LogWrite) (result publication.LogResult, err error) {
	write := &logWrite{LogWrite: input, writer: ledger.Writer{Member: input.Log.ASN, IsCA: true}}
	write.commit, write.link, err = authority.DecodeCommit(input.Commit)
	for err == nil {
		var proposal *command
		if proposal, err = m.server.buildLogWrite(m.state, write, &result); proposal == nil {
			break
		}
		m.applyProposal(proposal)
	}
	if m.losesNextReply && err == nil && !result.IsConflict {
		m.losesNextReply, err = false, errReplyLost
	}
	return result, err
}

func (m *memoryRepository) PushLog(_ context.Context, push api.LogPush) (api.LogPushResult, error) {
	result := api.LogPushResult{Epoch: m.Position.Epoch}
	commits, sequence, err := authority.DecodeSequence(push.Log, push.Commits)
	for err == nil {
		var proposal *command
		proposal, err = m.buildLogMerge(testutil.Must(m.server.validator.getIssuers(m.state)), push.Log, commits, sequence, nil, time.Now())
		if proposal == nil {
			break
		}
		m.applyProposal(proposal)
	}
	if httpapi.GetStatus(err) == http.StatusForbidden {
		result.Refusal, err = err.Error(), nil
	}
	return result, err
}

// appendAsOperator is an operator's request to the ledger.
func (m *memoryRepository) appendAsOperator(entry ledger.Entry) {
	const operator = "pathseal://as64500/operator/ann"
	admitted, _ := m.admitEntries(ledger.Writer{Identity: operator, Member: entry.Member}, time.Now(), entry)
	proposal := &command{ASN: entry.Member, Ledger: admitted}
	if err := m.addOperatorCommit(proposal, operator, getTestAttester(), time.Now()); err != nil {
		panic(err)
	}
	m.applyProposal(proposal)
}

var getTestAttester = sync.OnceValue(func() *identity.Credentials {
	return testutil.Must(testutil.Must(identity.NewRoot()).IssueCredentials(identity.RoleRepo, "replica"))
})
