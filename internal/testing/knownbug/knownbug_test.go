package knownbug

import "testing"

func TestOnlyAnUnexpectedPassFails(t *testing.T) {
	for name, test := range map[string]func(testing.TB){
		"pass":  func(testing.TB) {},
		"error": func(t testing.TB) { t.Error("wrong result") },
		"fatal": func(inner testing.TB) {
			inner.Fatalf("result is %d", 1)
			t.Error("the test continued after Fatalf")
		},
	} {
		recorder := &failureRecorder{TB: t}
		ExpectFailure(recorder, "X1", test)
		if recorder.Failed() != (name == "pass") {
			t.Errorf("%s: ExpectFailure failed: %t", name, recorder.Failed())
		}
	}
}

func TestSkipIsNotAPass(t *testing.T) {
	var subtest *testing.T
	t.Run("skipped", func(t *testing.T) {
		subtest = t
		ExpectFailure(t, "X1", func(t testing.TB) { t.Skip("a tool is missing") })
	})
	if !subtest.Skipped() {
		t.Error("the subtest was not skipped")
	}
}
