package bfd

import (
	"io"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// NewWorkerCommand returns the command that runs this executable as the worker process name: see RunIfWorker.
func NewWorkerCommand(name string) *exec.Cmd {
	// /proc/self/exe remains this version after an upgrade has replaced the file.
	return &exec.Cmd{Path: "/proc/self/exe", Args: []string{name}, Env: []string{"GOMAXPROCS=1"}, Stderr: os.Stderr}
}

// RunIfWorker returns unless this process is the worker process name. That calls serve with its standard input and output, at
// niceness, and exits. The call belongs in an init function, so that every executable that can start a worker can also be one.
func RunIfWorker(name string, niceness int, serve func(input io.Reader, output io.Writer)) {
	if len(os.Args) != 1 || os.Args[0] != name {
		return
	}
	// A signal to the process group is meant for the parent, whose exit closes the pipes.
	signal.Ignore(syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE)
	raisePriority(niceness)
	// Under memory pressure, a page of code would otherwise have to be read from the disk again. This needs CAP_IPC_LOCK.
	_ = unix.Mlockall(unix.MCL_CURRENT | unix.MCL_ONFAULT)
	serve(os.Stdin, os.Stdout)
	os.Exit(0)
}

// raisePriority gives every thread niceness, unless it has a lower one or the process lacks CAP_SYS_NICE. New threads inherit it.
func raisePriority(niceness int) {
	const priorityOfNicenessZero = 20 // The system call getpriority returns this minus the niceness.
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		threadID, _ := strconv.Atoi(thread.Name())
		if priority, err := syscall.Getpriority(syscall.PRIO_PROCESS, threadID); err == nil && priorityOfNicenessZero-priority > niceness {
			_ = syscall.Setpriority(syscall.PRIO_PROCESS, threadID, niceness)
		}
	}
}
