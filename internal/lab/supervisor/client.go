package supervisor

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/config"
	"pathseal.example/pathseal/internal/node/identity"
)

const supervisorRequestTimeout = 2 * time.Minute

// Client sends each operation to the supervisors that are responsible for it, on any host.
// It is safe for concurrent use. Operations on nodes and connections are idempotent.
type Client struct {
	inventory *inventory.Inventory
}

// NewClient returns a client of the lab that m describes.
func NewClient(m *inventory.Inventory) *Client { return &Client{inventory: m} }

func (c *Client) sendRequest(ctx context.Context, index int, path string, input, output any) error {
	client, err := c.inventory.GetOperatorClient(identity.FederationASN)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, supervisorRequestTimeout)
	defer cancel()
	settings := c.inventory.Supervisors[index]
	if err := client.Post(ctx, settings.Address+path, input, output); err != nil {
		return fmt.Errorf("lab supervisor on %s: %w", settings.Host, err)
	}
	return nil
}

// sendOperations sends operations, keyed by supervisor index, concurrently.
func (c *Client) sendOperations(ctx context.Context, path string, operations map[int]operation) error {
	var group errgroup.Group
	for index, o := range operations {
		group.Go(func() error { return c.sendRequest(ctx, index, path, o, nil) })
	}
	return group.Wait()
}

func (c *Client) applyToNodes(ctx context.Context, path, name string, nodes []*inventory.Node) error {
	operations := map[int]operation{}
	isListed := map[*inventory.Node]bool{}
	for _, node := range nodes {
		if process, index := c.inventory.GetProcess(node), node.SupervisorIndex; !isListed[process] {
			isListed[process] = true
			operations[index] = operation{Name: name, Nodes: append(operations[index].Nodes, process.ID)}
		}
	}
	return c.sendOperations(ctx, path, operations)
}

func (c *Client) applyToConnections(ctx context.Context, path, name string, connections []inventory.Connection) error {
	operations := map[int]operation{}
	for _, connection := range connections {
		index := c.inventory.FindNode(connection.Source).SupervisorIndex
		operations[index] = operation{Name: name, Proxies: append(operations[index].Proxies, connection.Listen)}
	}
	return c.sendOperations(ctx, path, operations)
}

// CheckRunning returns an error unless every supervisor answers.
func (c *Client) CheckRunning(ctx context.Context) error {
	if err := c.applyToNodes(ctx, pathPing, "", c.inventory.Nodes); err != nil {
		return fmt.Errorf("the lab in %s is not running; start it with 'pathseal lab up': %w", c.inventory.Directory, err)
	}
	return nil
}

// RecordStartup writes to the fault log that the supervisors of nodes are starting them.
func (c *Client) RecordStartup(ctx context.Context, nodes ...*inventory.Node) error {
	return c.applyToNodes(ctx, pathStarting, "", nodes)
}

// RecordConvergence ends the period that RecordStartup began. From then on, the routers
// record the transitions of every prefix.
func (c *Client) RecordConvergence(ctx context.Context, nodes ...*inventory.Node) error {
	return c.applyToNodes(ctx, pathConverged, "", nodes)
}

// StartNodes starts the processes of nodes. It does not wait until they are ready.
func (c *Client) StartNodes(ctx context.Context, nodes ...*inventory.Node) error {
	return c.applyToNodes(ctx, pathStart, "", nodes)
}

// KillNodes sends SIGKILL and returns when the processes have exited.
func (c *Client) KillNodes(ctx context.Context, nodes ...*inventory.Node) error {
	return c.applyToNodes(ctx, pathKill, "", nodes)
}

// PauseNodes sends SIGSTOP.
func (c *Client) PauseNodes(ctx context.Context, nodes ...*inventory.Node) error {
	return c.applyToNodes(ctx, pathPause, "", nodes)
}

// ResumeNodes sends SIGCONT.
func (c *Client) ResumeNodes(ctx context.Context, nodes ...*inventory.Node) error {
	return c.applyToNodes(ctx, pathResume, "", nodes)
}

// BackUpData takes a crash-consistent copy, called name, of each node's data directory.
func (c *Client) BackUpData(ctx context.Context, name string, nodes ...*inventory.Node) error {
	return c.applyToNodes(ctx, pathBackUp, name, nodes)
}

// WipeData empties the data directories of killed nodes.
func (c *Client) WipeData(ctx context.Context, nodes ...*inventory.Node) error {
	return c.applyToNodes(ctx, pathWipe, "", nodes)
}

// RestoreData replaces the data directories of killed nodes with the backup called name.
func (c *Client) RestoreData(ctx context.Context, name string, nodes ...*inventory.Node) error {
	return c.applyToNodes(ctx, pathRestore, name, nodes)
}

// BlockConnections makes connections hold all data in both directions, without a reset.
// A connection stays blocked until every blockID that blocks it has been removed.
func (c *Client) BlockConnections(ctx context.Context, blockID string, connections []inventory.Connection) error {
	return c.applyToConnections(ctx, pathBlock, blockID, connections)
}

// UnblockConnections removes blockID from connections.
func (c *Client) UnblockConnections(ctx context.Context, blockID string, connections []inventory.Connection) error {
	return c.applyToConnections(ctx, pathUnblock, blockID, connections)
}

// InjectMessage delivers whole BGP messages to the router named receiver as if the router named
// sender had sent them. It fails unless their session is established and not blocked.
func (c *Client) InjectMessage(ctx context.Context, sender, receiver string, message []byte) error {
	o := operation{Sender: "router:" + sender, Receiver: "router:" + receiver, Message: message}
	for _, link := range c.inventory.Connections {
		if link.Source == o.Sender && link.Destination == o.Receiver || link.Source == o.Receiver && link.Destination == o.Sender {
			return c.sendRequest(ctx, c.inventory.FindNode(link.Source).SupervisorIndex, pathInject, o, nil)
		}
	}
	return config.InputErrorf("routers %q and %q have no BGP session, or the lab was created with --direct", sender, receiver)
}
