package simulator

import (
	"fmt"
	"io"
	"text/tabwriter"

	"github.com/cobalt-relay/colonnade/internal/lab/scenario"
)

// WriteSummary writes the figures for a terminal.
func (f *Figures) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	f.writeTrace(table)
	f.writeWaitParts(table)
	f.writeRoles(table)
	fmt.Fprintln(table, "\nReceived per member and round\tmessages\tbytes")
	for _, message := range f.Messages {
		fmt.Fprintf(table, "%s\t%.1f\t%.0f\n", message.Type, message.Count, message.Bytes)
	}
	for _, timeline := range f.Timelines {
		timeline.writeChunks(table)
	}
	return table.Flush()
}

func (f *Figures) writeTrace(table io.Writer) {
	writeSpread := func(label string, s Spread) {
		fmt.Fprintf(table, "%s\t%.3f\t%.3f\t%.3f\t%.3f\t%.3f\n", label, s.Mean, s.P50, s.P90, s.P99, s.Max)
	}
	fmt.Fprintln(table, "\nUndisturbed members (seconds)\tmean\tp50\tp90\tp99\tmax")
	writeSpread("header", f.Stages.Header)
	writeSpread("first chunk", f.Stages.FirstChunk)
	writeSpread("last custody chunk", f.Stages.LastCustodyChunk)
	writeSpread("last sample chunk", f.Stages.LastSampleChunk)
	writeSpread("custody stored", f.Stages.CustodyStored)
	writeSpread("seal", f.Stages.Seal)
	writeSpread("receipts verified", f.Stages.Receipts)
	writeSpread("accepted", f.Stages.Accepted)
	writeSpread("  after the last chunk", f.Stages.VerifyAndCommit)
	for _, group := range []struct {
		kind ChunkKind
		ChunkFigures
	}{{KindCustody, f.Custody}, {KindSample, f.Samples}} {
		shares := group.SenderShares
		writeSpread(fmt.Sprintf("%s chunk (%.0f%% from full, %.0f%% from publisher)", group.kind,
			100*shares[scenario.RoleFull], 100*shares[scenario.RolePublisher]), group.Arrived)
		writeSpread("  held by its sender", group.Held)
		writeSpread("  in transit", group.Transit)
		writeSpread("  hops (count)", group.HopCount)
	}
	writeSpread("duplicate chunks (count)", f.DuplicateChunks)
	writeSpread("chunks of other columns (count)", f.OtherChunks)
}

func (f *Figures) writeRoles(table io.Writer) {
	fmt.Fprintln(table, "\nPer round (mean/max)\tconnections\tsent MB\treceived MB\tuplink drops\tdownlink drops\tretransmissions\thandshakes\trefused\tCPU s")
	for _, role := range f.Roles {
		fmt.Fprint(table, role.Role)
		writeCell := func(s Spread, unit float64, precision int) {
			fmt.Fprintf(table, "\t%.*f/%.*f", precision, s.Mean/unit, precision, s.Max/unit)
		}
		writeCell(role.Connections, 1, 0)
		writeCell(role.SentBytes, 1e6, 2)
		writeCell(role.ReceivedBytes, 1e6, 2)
		for _, count := range []Spread{role.UplinkDropCount, role.DownlinkDropCount, role.RetransmissionCount, role.HandshakeCount, role.RefusedCount} {
			writeCell(count, 1, 1)
		}
		writeCell(role.CPUSeconds, 1, 2)
		fmt.Fprintln(table)
	}
}

func (t *Timeline) writeChunks(table io.Writer) {
	fmt.Fprintf(table, "\n%s, round %d: header %.3f, last custody chunk %.3f, last sample chunk %.3f, accepted %v\n",
		t.Node, t.Round, t.Header, t.LastCustodyChunk, t.LastSampleChunk, t.Accepted)
	fmt.Fprintln(table, "arrived\tkind\tcolumn\trow\tsent\tsender\tearlier hops (arrived<sent sender)")
	for _, chunk := range t.Chunks {
		kind, last := string(chunk.Kind), chunk.Path[0]
		if chunk.IsRead {
			kind += " read"
		}
		fmt.Fprintf(table, "%.3f\t%s\t%d\t%d\t%.3f\t%s\t", last.Arrived, kind, chunk.Column, chunk.FirstRow, last.Sent, last.Sender)
		for _, hop := range chunk.Path[1:] {
			fmt.Fprintf(table, "%.3f<%.3f %s  ", hop.Arrived, hop.Sent, hop.Sender)
		}
		fmt.Fprintln(table)
	}
}
