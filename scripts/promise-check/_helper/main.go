// Command helper gives the promise check the Go client, Ed25519 and the reference implementation of KZG.
// It takes the paths of a trusted setup and of a network file, and an archive's location.
// It prints its loopback address, and serves JSON until its standard input closes.
package main

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"sync"
	"time"

	ckzg "github.com/ethereum/c-kzg-4844/v2/bindings/go"

	"github.com/cobalt-relay/colonnade/client"
)

// request has the parameters of all operations.
type request struct {
	URLs                          []string
	Token, Key, Namespace         string
	Entries, Commitments          [][]byte
	TimeoutMilliseconds           int
	FromRound                     uint64
	References                    []client.Reference
	Offset, Length                int64
	PublicKey, Message, Signature []byte
	// Columns maps an index to each row's cell and proof.
	Columns map[uint64][]byte
}

// reply is one line of a response.
type reply = map[string]any

type operation func(ctx context.Context, parameters request, send func(reply)) error

func formatDigest(data []byte) string { return fmt.Sprintf("%x", sha256.Sum256(data)) }

func submitEntries(ctx context.Context, parameters request, send func(reply)) error {
	ctx, cancel := context.WithTimeout(ctx, time.Duration(parameters.TimeoutMilliseconds)*time.Millisecond)
	defer cancel()
	publisher := client.Publisher{URL: parameters.URLs[0], StandbyURLs: parameters.URLs[1:], Token: parameters.Token}
	var entries []io.Reader
	for _, data := range parameters.Entries {
		entries = append(entries, bytes.NewReader(data))
	}
	if len(entries) == 1 {
		published, err := publisher.Submit(ctx, entries[0], client.SubmitOptions{IdempotencyKey: parameters.Key})
		send(reply{"references": []client.Reference{published.Reference}, "is_reduced": published.IsDurabilityReduced})
		return err
	}
	published, err := publisher.SubmitBatch(ctx, entries, client.BatchOptions{IdempotencyKey: parameters.Key})
	send(reply{"references": published.References, "is_reduced": published.IsDurabilityReduced})
	return err
}

func verifyColumns(_ context.Context, parameters request, _ func(reply)) error {
	var commitments, proofs []ckzg.Bytes48
	var cells []ckzg.Cell
	var indexes []uint64
	const rowBytes = ckzg.BytesPerCell + ckzg.BytesPerProof
	for index, column := range parameters.Columns {
		if len(column) != len(parameters.Commitments)*rowBytes {
			return fmt.Errorf("column %d has %d bytes for %d rows", index, len(column), len(parameters.Commitments))
		}
		for row, commitment := range parameters.Commitments {
			commitments, indexes = append(commitments, ckzg.Bytes48(commitment)), append(indexes, index)
			cells, proofs = append(cells, ckzg.Cell(column[row*rowBytes:])), append(proofs, ckzg.Bytes48(column[row*rowBytes+ckzg.BytesPerCell:]))
		}
	}
	if isValid, err := ckzg.VerifyCellKZGProofBatch(commitments, indexes, cells, proofs); !isValid {
		return errors.Join(err, errors.New("a proof is invalid"))
	}
	return nil
}

func listOperations(reader *client.Client, loadSetup func() error) map[string]operation {
	newVisitor := func(send func(reply)) func(client.Entry, []byte) error {
		return func(entry client.Entry, data []byte) error {
			send(reply{"reference": entry.Reference, "last_round": entry.LastRound, "digest": formatDigest(data)})
			return nil
		}
	}
	return map[string]operation{
		"submit": submitEntries,
		"list": func(ctx context.Context, parameters request, send func(reply)) error {
			_, err := reader.ListData(ctx, parameters.Namespace, client.ListOptions{FromRound: parameters.FromRound}, newVisitor(send))
			return err
		},
		"follow": func(ctx context.Context, parameters request, send func(reply)) error {
			return reader.FollowData(ctx, parameters.Namespace, client.ListOptions{FromRound: parameters.FromRound}, newVisitor(send))
		},
		"fetch-range": func(ctx context.Context, parameters request, send func(reply)) error {
			var output bytes.Buffer
			err := reader.FetchRange(ctx, parameters.References[0], parameters.Offset, parameters.Length, &output)
			send(reply{"digest": formatDigest(output.Bytes())})
			return err
		},
		"fetch-all": func(ctx context.Context, parameters request, send func(reply)) error {
			return reader.FetchAll(ctx, parameters.References, func(index int, data []byte) error {
				send(reply{"index": index, "digest": formatDigest(data)})
				return nil
			})
		},
		"verify-signature": func(_ context.Context, parameters request, _ func(reply)) error {
			if !ed25519.Verify(parameters.PublicKey, parameters.Message, parameters.Signature) {
				return errors.New("the signature is invalid")
			}
			return nil
		},
		"verify-columns": func(ctx context.Context, parameters request, send func(reply)) error {
			if err := loadSetup(); err != nil {
				return err
			}
			return verifyColumns(ctx, parameters, send)
		},
	}
}

// describeResult returns the last line of a response.
func describeResult(err error) reply {
	if err == nil {
		return reply{"code": "ok"}
	} else if refusal, isRefusal := errors.AsType[*client.APIError](err); isRefusal {
		return reply{"code": refusal.Code, "status": refusal.StatusCode, "message": err.Error()}
	}
	for _, known := range []error{client.ErrUnknown, client.ErrExpired, client.ErrUnavailable} {
		if errors.Is(err, known) {
			return reply{"code": known.Error(), "message": err.Error()}
		}
	}
	return reply{"code": "failed", "message": err.Error()}
}

func main() {
	reader, err := client.Open(os.Args[2], client.Options{Archive: os.Args[3]})
	if err != nil {
		log.Fatal(err)
	}
	for name, runOperation := range listOperations(reader, sync.OnceValue(func() error { return ckzg.LoadTrustedSetupFile(os.Args[1], 0) })) {
		http.HandleFunc("POST /"+name, func(writer http.ResponseWriter, incoming *http.Request) {
			send := func(line reply) {
				_ = json.NewEncoder(writer).Encode(line) // A failed write also cancels the request's context.
				writer.(http.Flusher).Flush()
			}
			var parameters request
			err := json.NewDecoder(incoming.Body).Decode(&parameters)
			if err == nil {
				err = runOperation(incoming.Context(), parameters, send)
			}
			send(describeResult(err))
		})
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(listener.Addr())
	go func() { log.Fatal(http.Serve(listener, nil)) }()
	_, _ = io.Copy(io.Discard, os.Stdin) // Its end stops the process.
}
