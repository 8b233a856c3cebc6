package cli

import (
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cobalt-relay/colonnade/internal/base/units"
)

const (
	progressBarWidth = 24
	redrawInterval   = 100 * time.Millisecond
	// logInterval separates progress lines when the output is not a terminal.
	logInterval = 5 * time.Second
)

// Progress shows the progress of a transfer: a bar on a terminal, and otherwise
// a line every few seconds. It counts the bytes that are written to it.
type Progress struct {
	// Label names the transfer.
	Label string
	// TotalBytes is 0 if the size is not known.
	TotalBytes int64
	// WaitingLabel, if set, is shown from MarkTransferred on.
	WaitingLabel string

	doneBytes     atomic.Int64
	isTransferred atomic.Bool
}

// Write counts data. It is safe for concurrent use.
func (p *Progress) Write(data []byte) (int, error) {
	p.doneBytes.Add(int64(len(data)))
	return len(data), nil
}

// ResetCount records that the transfer starts again.
func (p *Progress) ResetCount() {
	p.doneBytes.Store(0)
	p.isTransferred.Store(false)
}

// MarkTransferred records that no more bytes follow.
func (p *Progress) MarkTransferred() { p.isTransferred.Store(true) }

// Start shows p on output until stop is called, which also erases the bar.
func (p *Progress) Start(output io.Writer) (stop func()) {
	interval, format, ending := logInterval, "%s\n", ""
	if isTerminal(output) {
		interval, format, ending = redrawInterval, "\r%s\x1b[K", "\r\x1b[K"
	}
	startedAt, ticker := time.Now(), time.NewTicker(interval)
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		for {
			select {
			case <-ticker.C:
				fmt.Fprintf(output, format, p.formatLine(time.Since(startedAt)))
			case <-stopping:
				fmt.Fprint(output, ending)
				return
			}
		}
	}()
	return func() {
		ticker.Stop()
		close(stopping)
		<-stopped
	}
}

func (p *Progress) formatLine(elapsed time.Duration) string {
	doneBytes := p.doneBytes.Load()
	done, rate := units.FormatBytes(doneBytes), units.FormatBytes(int64(float64(doneBytes)/elapsed.Seconds()))
	switch {
	case p.isTransferred.Load() && p.WaitingLabel != "":
		return fmt.Sprintf("%s %s: %s (%s)", p.Label, done, p.WaitingLabel, elapsed.Round(time.Second))
	case p.TotalBytes <= 0:
		return fmt.Sprintf("%s %s, %s/s", p.Label, done, rate)
	}
	fraction := min(1, float64(doneBytes)/float64(p.TotalBytes))
	bar := strings.Repeat("=", int(fraction*progressBarWidth))
	return fmt.Sprintf("%s [%-*s] %3d%% %s of %s, %s/s", p.Label, progressBarWidth, bar, int(100*fraction), done, units.FormatBytes(p.TotalBytes), rate)
}

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	if !isFile {
		return false
	}
	info, err := file.Stat()
	return err == nil && info.Mode()&os.ModeCharDevice != 0
}
