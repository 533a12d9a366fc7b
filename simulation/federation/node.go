package federation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"pathseal.example/pathseal/internal/lab/inventory"
	"pathseal.example/pathseal/internal/node/api"
	"pathseal.example/pathseal/internal/node/identity"
	"pathseal.example/pathseal/internal/operator/cli"
	"pathseal.example/pathseal/simulation/scenario"
	"pathseal.example/pathseal/simulation/virtual"
)

const (
	requestTimeout = 5 * time.Second
	// restartDelay and stopTimeout are those of a service manager.
	restartDelay = 10 * time.Second
	stopTimeout  = 90 * time.Second
)

// node is a daemon, or a hosted CA, which shares the daemonState of its hosting process.
type node struct {
	*inventory.Node
	*daemonState
}

// daemonState is a daemon's process and machine. Faults may overlap, and it runs again when the last one ends.
type daemonState struct {
	machine                     *virtual.Machine
	dataDirectory, keyDirectory string
	// process is nil while the node is down.
	process               *virtual.Process
	downCount, pauseCount int
	// servedProcess is the last process of a replica that was seen to serve.
	servedProcess *virtual.Process
	// initialStatus is a router's status at the first convergence.
	initialStatus *api.RouterStatus
	// faultCount counts the steps that affect the node now. changedAt is the last end of one, or start of the process.
	faultCount int
	changedAt  time.Time
	diskModel
}

// diskModel is what the model knows about a node's disk.
type diskModel struct {
	writes writeSet
	// hasUnappliedEdit means that the ROA file of a CA may differ from the version that it last applied.
	hasUnappliedEdit bool
}

// backup is a copy of a node's disk. files maps a directory to its files.
type backup struct {
	files map[string]map[string][]byte
	diskModel
}

func getPrefix(asn uint32, index int) netip.Prefix {
	return netip.PrefixFrom(netip.AddrFrom4([4]byte{20, byte(asn), byte(index), 0}), 24)
}

func (f *federation) addNode(description *inventory.Node) error {
	if description.HostedBy != "" {
		f.nodes[description.ID] = &node{description, f.nodes[description.HostedBy].daemonState}
		return nil
	}
	n := &node{description, &daemonState{dataDirectory: f.lab.ResolvePath(description.DataDirectory)}}
	n.writes = writeSet{}
	switch n.Role {
	case identity.RoleCA:
		n.keyDirectory = f.lab.ResolvePath(inventory.GetNetworkDirectory(n.ASN))
	case identity.RoleHostedCA:
		n.keyDirectory = filepath.Join(filepath.Dir(f.lab.ResolvePath(n.ConfigFile)), "hosted")
	}
	if n.Standby && n.Role == identity.RoleCA {
		if err := f.separateKeyDirectory(n); err != nil {
			return err
		}
	}
	n.machine = f.world.NewMachine(n.ID, n.dataDirectory, n.keyDirectory)
	if n.machine.Site = fmt.Sprint(n.ASN); n.ASN == identity.FederationASN {
		n.machine.Site = n.ID
	}
	f.nodes[n.ID] = n
	for _, address := range []string{n.APIAddress, n.ProtocolAddress} {
		f.world.Routes[address] = virtual.Route{Machine: n.machine, Address: address}
	}
	return n.machine.FlushDisk()
}

// separateKeyDirectory gives a standby CA its own copy of the files that it shares with the first CA in a lab.
func (f *federation) separateKeyDirectory(n *node) error {
	shared, configPath := inventory.GetNetworkDirectory(n.ASN), f.lab.ResolvePath(n.ConfigFile)
	files, readErr := readFiles(n.keyDirectory)
	text, configErr := os.ReadFile(configPath)
	n.keyDirectory += "-standby"
	text = bytes.ReplaceAll(text, []byte(shared+"/"), []byte(shared+"-standby/"))
	return errors.Join(readErr, configErr, writeFiles(n.keyDirectory, files), os.WriteFile(configPath, text, 0o600))
}

func (f *federation) listNodes(role identity.Role) (nodes []*node) {
	for _, description := range f.lab.ListNodes(role) {
		nodes = append(nodes, f.nodes[description.ID])
	}
	return nodes
}

func (f *federation) listMemberCAs(asn uint32) []*node {
	return []*node{f.nodes[fmt.Sprint("ca:", asn)], f.nodes[fmt.Sprintf("ca:%d-standby", asn)]}
}

// getAuthorityDirectory returns the directory with the keys of the CA n.
func (n *node) getAuthorityDirectory() string {
	if n.HostedBy != "" {
		return filepath.Join(n.keyDirectory, fmt.Sprint("as", n.ASN))
	}
	return n.keyDirectory
}

func (n *node) isRunning() bool { return n.process != nil && n.pauseCount == 0 }

func (f *federation) fetchJSON(n *node, path string, output any) error {
	if !n.isRunning() {
		return fmt.Errorf("%s is not running", n.ID)
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	return f.lab.Get(ctx, n.Node, path, output)
}

// fetchFromActiveCA is fetchJSON at whichever CA of network asn holds the lease.
func (f *federation) fetchFromActiveCA(asn uint32, path string, output any) (active *node, err error) {
	for _, ca := range f.listMemberCAs(asn) {
		fetchErr := f.fetchJSON(ca, path, output)
		if fetchErr == nil {
			return ca, nil
		}
		err = errors.Join(err, fetchErr)
	}
	return nil, err
}

// startNode starts the daemon unless it runs or a fault keeps it down.
func (f *federation) startNode(n *node) {
	if n.process != nil || n.downCount > 0 {
		return
	}
	var output bytes.Buffer
	n = f.nodes[f.lab.GetProcess(n.Node).ID]
	n.machine.PowerOn()
	process := n.machine.Start(func(ctx context.Context) {
		cli.Execute(ctx, []string{n.GetCommand(), "run", "--config", f.lab.ResolvePath(n.ConfigFile)}, &output, &output)
	})
	n.process, n.changedAt = process, time.Now()
	if n.pauseCount > 0 {
		process.Pause()
	}
	go func() {
		if <-process.Exited; n.process != process || n.downCount > 0 {
			return
		}
		n.process = nil
		if n.machine.WallClockOffset == 0 && !f.model.revokedMembers[n.ASN] {
			f.addFinding("process_exited", "%s: %s", n.ID, strings.TrimSpace(output.String()))
		}
		time.Sleep(restartDelay)
		f.startNode(n)
	}()
}

// stopNode keeps n down until the matching releaseNode.
func (n *node) stopNode(action scenario.Action) (err error) {
	n.downCount++
	process := n.process
	if action == scenario.ActionPowerLoss {
		err = n.machine.PowerOff()
	} else if process != nil {
		if action == scenario.ActionStop {
			process.Terminate()
			select {
			case <-process.Exited:
			case <-time.After(stopTimeout):
			}
		}
		process.Kill()
	}
	n.process = nil
	return err
}

func (f *federation) releaseNode(n *node) {
	n.downCount--
	f.startNode(n)
}

func (n *node) listDirectories() []string {
	return slices.DeleteFunc([]string{n.dataDirectory, n.keyDirectory}, func(directory string) bool { return directory == "" })
}

func (n *node) takeBackup() (saved backup, err error) {
	saved = backup{map[string]map[string][]byte{}, diskModel{maps.Clone(n.writes), n.hasUnappliedEdit}}
	for _, directory := range n.listDirectories() {
		if saved.files[directory], err = readFiles(directory); err != nil {
			break
		}
	}
	return saved, errors.Join(err, linkStamps(saved.files[n.dataDirectory], n.dataDirectory, n.dataDirectory+stampDirectorySuffix))
}

// stampDirectorySuffix names the directory of links that keep the inodes of a replica's deleted stamp files, as a disk image does.
const stampDirectorySuffix = ".stamps"

// linkStamps links each stamp file among files from sourceDirectory into directory, unless that has it.
func linkStamps(files map[string][]byte, sourceDirectory, directory string) (err error) {
	for name := range files {
		path := filepath.Join(directory, name)
		if _, statErr := os.Stat(path); statErr != nil && strings.HasPrefix(name, "stamp-") {
			err = errors.Join(err, os.MkdirAll(directory, 0o700), os.Link(filepath.Join(sourceDirectory, name), path))
		}
	}
	return err
}

// replaceDisk gives the stopped node the files of saved, in the way that disk names. A wipe spares a CA's keys.
func (n *node) replaceDisk(disk string, saved backup) (err error) {
	if disk == "" {
		return nil
	}
	n.diskModel = diskModel{writeSet{}, saved.hasUnappliedEdit || disk == scenario.DiskDataRestored}
	maps.Copy(n.writes, saved.writes)
	for _, directory := range n.listDirectories() {
		if directory == n.keyDirectory && (disk == scenario.DiskWiped || disk == scenario.DiskDataRestored) {
			continue
		}
		current, readErr := readFiles(directory)
		for name := range current {
			if _, isKept := saved.files[directory][name]; !isKept || disk != scenario.DiskRolledBack {
				err = errors.Join(err, os.Remove(filepath.Join(directory, name)))
			}
		}
		if disk == scenario.DiskRolledBack {
			err = errors.Join(err, linkStamps(saved.files[directory], directory+stampDirectorySuffix, directory))
		}
		err = errors.Join(err, readErr, writeFiles(directory, saved.files[directory]), n.machine.FlushDisk())
	}
	return err
}

// readFiles returns the regular files below directory, by relative path. No virtual time passes, so it is a snapshot.
func readFiles(directory string) (map[string][]byte, error) {
	files := map[string][]byte{}
	return files, fs.WalkDir(os.DirFS(directory), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[name], err = os.ReadFile(filepath.Join(directory, name))
		}
		return err
	})
}

func writeFiles(directory string, files map[string][]byte) (err error) {
	for name, content := range files {
		path := filepath.Join(directory, name)
		err = errors.Join(err, os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600))
	}
	return err
}
