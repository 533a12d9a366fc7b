// Package progress owns the display of long steps: a bar on a terminal, and
// occasional plain lines anywhere else.
package progress

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"github.com/mattn/go-isatty"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
)

// lineInterval is the minimum time between two plain lines of one step.
const lineInterval = 3 * time.Second

// Reporter displays steps and messages. It is safe for concurrent use, and a
// nil *Reporter displays nothing.
type Reporter struct {
	output     io.Writer
	isTerminal bool

	mutex     sync.Mutex
	container *mpb.Progress // non-nil while barCount > 0
	barCount  int
}

// New returns a Reporter that writes to output, normally standard error.
func New(output io.Writer) *Reporter {
	file, isFile := output.(*os.File)
	return &Reporter{output: output, isTerminal: isFile && isatty.IsTerminal(file.Fd())}
}

// Printf displays one line.
func (r *Reporter) Printf(format string, arguments ...any) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.writeLine(fmt.Sprintf(format, arguments...))
}

func (r *Reporter) writeLine(line string) {
	output := r.output
	if r.container != nil {
		output = r.container
	}
	_, _ = fmt.Fprintln(output, line)
}

// Step is one long operation. Its owner must call Done or Abort.
type Step struct {
	reporter            *Reporter
	name                string
	current, total      int
	startTime, lineTime time.Time
	bar                 *mpb.Bar
	ended               bool
}

// Start begins a step of total units. A total of 0 means unknown.
func (r *Reporter) Start(name string, total int) *Step {
	now := time.Now()
	step := &Step{reporter: r, name: name, total: total, startTime: now, lineTime: now}
	if r == nil {
		return step
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !r.isTerminal {
		r.writeLine(name + " ...")
		return step
	}
	r.barCount++
	if r.container == nil {
		r.container = mpb.New(mpb.WithOutput(r.output), mpb.WithWidth(40))
	}
	label := mpb.PrependDecorators(decor.Name(name))
	elapsed := decor.Elapsed(decor.ET_STYLE_GO)
	if total > 0 {
		// A bar created with total 0 never completes by itself, so its count may fall again.
		step.bar = r.container.AddBar(0, label, mpb.AppendDecorators(decor.CountersNoUnit("%d/%d "), elapsed))
		step.bar.SetTotal(int64(total), false)
	} else {
		step.bar = r.container.AddSpinner(0, label, mpb.BarWidth(1), mpb.AppendDecorators(elapsed))
	}
	return step
}

// Add adds count completed units.
func (s *Step) Add(count int) { s.updateCount(func() { s.current += count }) }

// Set sets the number of completed units.
func (s *Step) Set(count int) { s.updateCount(func() { s.current = count }) }

func (s *Step) updateCount(update func()) {
	if s.reporter == nil {
		return
	}
	s.reporter.mutex.Lock()
	defer s.reporter.mutex.Unlock()
	update()
	if s.bar != nil {
		s.bar.SetCurrent(int64(s.current))
	} else if !s.ended && time.Since(s.lineTime) >= lineInterval {
		s.lineTime = time.Now()
		line := fmt.Sprintf("%s: %d", s.name, s.current)
		if s.total > 0 {
			line += fmt.Sprintf("/%d", s.total)
		}
		s.reporter.writeLine(line)
	}
}

// Done ends the step and displays its duration.
func (s *Step) Done() { s.endStep("done in") }

// Abort ends the step as incomplete. After Done it does nothing, so it can be deferred.
func (s *Step) Abort() { s.endStep("aborted after") }

func (s *Step) endStep(outcome string) {
	r := s.reporter
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if s.ended {
		return
	}
	s.ended = true
	if s.bar != nil {
		s.bar.Abort(true)
		r.barCount--
		if r.barCount == 0 {
			r.container.Wait()
			r.container = nil
		}
	}
	r.writeLine(fmt.Sprintf("%s: %s %.1fs", s.name, outcome, time.Since(s.startTime).Seconds()))
}
