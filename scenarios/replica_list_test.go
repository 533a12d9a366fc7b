package scenarios

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"pathseal.example/pathseal/internal/ca"
	"pathseal.example/pathseal/internal/cache"
	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/lab/labtest"
	"pathseal.example/pathseal/internal/node/daemon"
)

func TestClientsThatListTooFewReplicasRaiseAnAlarm(t *testing.T) {
	if labtest.RunOnBothClocks(t) {
		return
	}
	l := startMemberLab(t, 3*time.Second)
	cacheNode := l.FindNode("cache:64502")
	editSettings(l.testLab, l.ca, func(settings *ca.Config) { settings.Repository = settings.Repository[:3] })
	editSettings(l.testLab, cacheNode, func(settings *cache.Config) { settings.Repository = settings.Repository[:3] })
	for _, node := range []*inventory.Node{cacheNode, l.ca} {
		assert.False(t, hasAlarm(t, l.Inventory, node.ID, daemon.AlarmReplicaListOutdated))
		l.killNode(node)
		l.startNode(node)
		assert.Contains(t, l.waitForAlarm(node, daemon.AlarmReplicaListOutdated).Text, "has 5 replicas, but the setting repository lists 3")
	}
}
