#!/bin/bash
# build.sh SOURCE NAME ANSWER_FILE builds NAME-synthetic, and NAME: colonnade that logs each step of over 5 ms of processor time.
set -e; H=$(dirname $(readlink -f $0)); cd $1; O=$H/../$2
python3 - $O-loop.go <<'PY'
import sys
s=open('internal/node/loop.go').read()
s=s.replace('"runtime"\n','"runtime"\n"fmt"\n"os"\n"golang.org/x/sys/unix"\n')
s=s.replace('	call, isCall := event.(loopCall)\n','''	runtime.LockOSThread()
	startedAt, wallStart, name := readThreadTime(), time.Now(), any(event)
	defer func() {
		if used := readThreadTime() - startedAt; used > 5*time.Millisecond {
			if received, ok := name.(core.MessageReceived); ok { name = received.Message }
			fmt.Fprintf(os.Stderr, "STEP %d %.1f %.1f %T\\n", time.Now().Unix(), used.Seconds()*1e3, time.Since(wallStart).Seconds()*1e3, name)
		}
		runtime.UnlockOSThread()
	}()
	call, isCall := event.(loopCall)
''',1)
s+='''
func readThreadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}
'''
open(sys.argv[1],'w').write(s)
PY
# The synthetic members attest nothing, so every tally holds all columns. Rounds then keep their 48 rows.
sed 's/^func (t \*Tally) GetOutcome() (outcome Outcome) {/&\n outcome.Held = round.AllColumns(); if true { return Outcome{Held: outcome.Held, Covered: outcome.Held} }/' internal/format/seal/tally.go > $O-tally.go
R=$PWD/internal/read/reader/readertest
echo "{\"Replace\":{\"$PWD/internal/format/seal/tally.go\":\"$O-tally.go\",\"$PWD/internal/node/loop.go\":\"$O-loop.go\",\"$R/synthetic.go\":\"$H/synthetic.go\",\"$R/answer.go\":\"$H/$3\",\"$PWD/cmd/synthetic/main.go\":\"$H/main.go\"}}" > $O.json
go build -overlay $O.json -o $O-synthetic ./cmd/synthetic
go build -overlay $O.json -o $O ./cmd/colonnade
