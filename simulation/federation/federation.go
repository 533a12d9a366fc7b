// Package federation owns one simulated run: it creates a lab, starts each node on a virtual machine, applies the
// steps of a scenario, and judges the outcome. It reaches the nodes only through their files, APIs and commands.
package federation

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/cli"
	"pathseal.example/pathseal/simulation/scenario"
	"pathseal.example/pathseal/simulation/virtual"
)

const (
	// certificateAge is the time between 'lab init' and the start, so that a clock can be behind and still accept certificates.
	certificateAge = 3 * 24 * time.Hour
	startInterval  = 2 * time.Second
	// minLocalLatency applies within a site if the scenario has a RoundTrip.
	minLocalLatency = 50 * time.Microsecond
	// convergenceCycleCount allows for several queued rollovers that each wait for a gate's timeout.
	convergenceCycleCount = 20
)

type federation struct {
	scenario scenario.Scenario
	cycle    time.Duration
	world    *virtual.World
	// operator is the machine of the commands and the judges. No fault affects it.
	operator  *virtual.Machine
	directory string
	lab       *inventory.Inventory
	nodes     map[string]*node
	log       io.Writer
	startedAt time.Time
	model     model
	result    scenario.Result
	// activeStepCount counts each step from half a cycle before its start until a cycle after its end.
	activeStepCount int
	recoveryMutex   sync.Mutex
}

// Run executes s in the empty directory. world must be the installed host. An error means that there is no verdict.
func Run(world *virtual.World, s scenario.Scenario, directory string, log io.Writer) (result scenario.Result, err error) {
	f := &federation{
		scenario: s, world: world, operator: world.NewMachine("operator", "", ""), directory: directory, nodes: map[string]*node{},
		log: log, startedAt: time.Now(), model: newModel(s.Cycle.Duration()), cycle: s.Cycle.Duration(),
	}
	if s.RoundTrip > 0 {
		world.MinLatency, world.MaxLatency, world.SiteLatency = minLocalLatency, 2*minLocalLatency, s.RoundTrip.Duration()/2
		f.operator.Site = fmt.Sprint(s.Topology.Routers[0].ASN)
	}
	<-f.operator.Start(func(context.Context) { err = f.runScenario() }).Exited
	f.result.VirtualDuration, f.result.RevokedKeyCount = time.Since(f.startedAt), len(f.model.revocations)
	return f.result, err
}

func (f *federation) runScenario() error {
	if err := f.createLab(); err != nil {
		return err
	}
	time.Sleep(certificateAge)
	if err := f.startLab(); err != nil {
		return err
	}
	f.startedAt = time.Now()
	f.model.servingSince = f.startedAt.Add(-syncInterval)
	f.getROARegister()
	for _, router := range f.listNodes(identity.RoleRouter) {
		if router.Signing { // Their registers must stay false without a command.
			f.getFreezeRegister(router.ASN)
		}
	}
	if f.scenario.PauseWhenIdle {
		go f.pauseWhenIdle()
	}
	go f.monitorRouters()
	var group sync.WaitGroup
	errs := make([]error, len(f.scenario.Steps))
	for index, step := range f.scenario.Steps {
		group.Go(func() { errs[index] = f.runStep(fmt.Sprint("step-", index), step) })
	}
	time.Sleep(f.scenario.MinDuration.Duration())
	group.Wait()
	if err := errors.Join(errs...); err != nil {
		return err
	}
	f.activeStepCount++
	return f.judgeFinalState()
}

func (f *federation) logf(format string, arguments ...any) {
	_, _ = fmt.Fprintf(f.log, "=== %v %s\n", time.Since(f.startedAt).Round(time.Millisecond), fmt.Sprintf(format, arguments...))
}

func (f *federation) addFinding(rule, format string, arguments ...any) {
	if !f.result.ViolatesRule(rule) {
		finding := scenario.Finding{Rule: rule, At: time.Since(f.startedAt), Detail: fmt.Sprintf(format, arguments...)}
		f.logf("FINDING %s: %s", rule, finding.Detail)
		f.result.Findings = append(f.result.Findings, finding)
	}
}

// runCommand runs the command line in a new process, and decodes its JSON into output unless that is nil.
func (f *federation) runCommand(timeout time.Duration, output any, arguments ...string) error {
	var stdout, stderr bytes.Buffer
	exitCode := 0
	<-f.operator.Start(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		exitCode = cli.Execute(ctx, append(slices.Clone(arguments), "--json"), &stdout, &stderr)
	}).Exited
	summary := fmt.Sprintf("pathseal %s: exit code %d: %s", strings.Join(arguments, " "), exitCode, strings.TrimSpace(stderr.String()))
	f.logf("%s", summary)
	if strings.Contains(summary, "unknown flag") { // The model would take that for a command that may have had an effect.
		f.addFinding("simulator_error", "%s", summary)
	}
	var decodeErr error
	if output != nil {
		decodeErr = json.Unmarshal(stdout.Bytes(), output)
	}
	if exitCode != 0 {
		return errors.New(summary)
	}
	return decodeErr
}

func (f *federation) createLab() error {
	t := f.scenario.Topology
	routers, prefixes := []string{"name,asn,signing"}, []string{}
	for _, router := range t.Routers {
		routers = append(routers, fmt.Sprintf("%s,%d,%t", router.Name, router.ASN, router.Signing))
		for index := range t.PrefixesPerNetwork {
			if row := fmt.Sprintf("%s\t24\t%d", getPrefix(router.ASN, index).Addr(), router.ASN); !slices.Contains(prefixes, row) {
				prefixes = append(prefixes, row)
			}
		}
	}
	for name, rows := range map[string][]string{
		"routers.csv": routers, "pfx2as.txt": prefixes, "as-rel.txt": t.Relationships,
		"links.csv": append([]string{"router_a,router_b"}, t.Links...),
	} {
		if err := os.WriteFile(filepath.Join(f.directory, name), []byte(strings.Join(rows, "\n")+"\n"), 0o600); err != nil {
			return err
		}
	}
	labDirectory := filepath.Join(f.directory, "lab")
	arguments := []string{"lab", "init", labDirectory, "--topology", f.directory, "--cycle", f.cycle.String()}
	err := f.runCommand(time.Hour, nil, append(arguments, f.scenario.LabFlags...)...)
	if err != nil {
		return err
	}
	if f.lab, err = inventory.Load(labDirectory); err != nil {
		return err
	}
	if f.scenario.HasStandbyAnchor {
		if err := f.describeStandbyAnchor(); err != nil {
			return err
		}
	}
	if err := f.issueRevocableCredentials(); err != nil {
		return err
	}
	for _, description := range f.lab.Nodes {
		if err := f.addNode(description); err != nil {
			return err
		}
	}
	for _, c := range f.lab.Connections {
		f.world.Routes[c.Listen] = virtual.Route{Machine: f.nodes[c.Destination].machine, Address: c.Target, SourceIP: c.SourceIP}
	}
	return nil
}

func (f *federation) startLab() error {
	return f.recordFault(inventory.FaultRecord{ID: "start", Type: inventory.FaultTypeDown}, func() error {
		for _, role := range []identity.Role{identity.RoleRepo, identity.RoleCA, identity.RoleCache, identity.RoleRouter} {
			for _, isStandby := range []bool{false, true} {
				for _, n := range f.listNodes(role) {
					if n.Standby == isStandby {
						f.startNode(n)
					}
				}
				time.Sleep(startInterval)
			}
		}
		if conditions := f.waitForConvergence(); len(conditions) > 0 {
			return fmt.Errorf("the lab did not converge: %s", strings.Join(conditions, "; "))
		}
		for _, router := range f.listNodes(identity.RoleRouter) {
			router.initialStatus = new(api.RouterStatus)
			err := f.lab.Post(context.Background(), router.Node, api.PathRecordAll, nil, nil)
			if err := errors.Join(err, f.fetchJSON(router, api.PathRouterStatus, router.initialStatus)); err != nil {
				return err
			}
		}
		return nil
	})
}

// recordFault tells the audit about the fault that is in effect during run.
func (f *federation) recordFault(record inventory.FaultRecord, run func() error) error {
	record.Phase = inventory.FaultStart
	if err := f.lab.AppendFault(record); err != nil {
		return err
	}
	err := run()
	record.Phase = inventory.FaultEnd
	return errors.Join(err, f.lab.AppendFault(record))
}
