package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"
)

// AskConfirmation asks question and reports whether the answer is yes. It returns
// false without asking unless both input and output are terminals.
func AskConfirmation(ctx context.Context, input io.Reader, output io.Writer, question string) bool {
	if !isTerminal(input) || !isTerminal(output) {
		return false
	}
	fmt.Fprintf(output, "%s [y/N] ", question)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(input).ReadString('\n') // The end of the input means no.
		answers <- strings.ToLower(strings.TrimSpace(line))
	}()
	select {
	case answer := <-answers:
		return answer == "y" || answer == "yes"
	case <-ctx.Done():
		return false
	}
}
