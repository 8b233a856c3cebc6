package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/cobalt-relay/colonnade/client"
)

// Publish data, and read it back with only the network file.
func Example() {
	ctx := context.Background()
	publisher := client.Publisher{URL: os.Getenv("COLONNADE_API"), Token: os.Getenv("COLONNADE_TOKEN")}
	reference, err := publisher.Publish(ctx, strings.NewReader("minutes of the general meeting"))
	if err != nil {
		log.Panic(err)
	}

	reader, err := client.Open(os.Getenv("COLONNADE_NETWORK"), client.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer reader.Close()
	if err := reader.Fetch(ctx, reference, os.Stdout); err != nil {
		log.Panic(err)
	}
	// Output: minutes of the general meeting
}

func ExampleClient_Sample() {
	reader, err := client.Open(os.Getenv("COLONNADE_NETWORK"), client.Options{})
	if err != nil {
		log.Panic(err)
	}
	defer reader.Close()
	verdict, err := reader.Sample(context.Background(), client.SampleOptions{Round: 1})
	if err != nil {
		log.Panic(err)
	}
	fmt.Printf("available: %t, confidence: %.6f\n", verdict.IsAvailable, verdict.Confidence)
	// Output: available: true, confidence: 0.999996
}

func ExampleParseReference() {
	_, err := client.ParseReference("0x1234")
	fmt.Println(errors.Is(err, client.ErrMalformedReference), err)
	// Output: true malformed reference: 2 bytes, expected 89
}
