package simulator

import (
	"testing"
)

func TestMain(m *testing.M) {
	TuneRuntime()
	m.Run()
}
