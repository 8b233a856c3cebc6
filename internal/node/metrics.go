package node

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/cobalt-relay/colonnade/internal/protocol/core"
)

const (
	metricPrefix   = "colonnade_"
	collectTimeout = 5 * time.Second
)

var queueNames = [core.QueueCount]string{
	core.QueueVerify: "verify", core.QueueCommit: "commit", core.QueueRead: "read",
	core.QueueRebuild: "rebuild", core.QueueBackground: "background", core.QueueEncode: "encode", core.QueueVote: "vote",
	core.QueueScrub: "scrub",
}

// instruments are the metrics that are updated as things happen. The others are
// read from GetStatus at each scrape.
type instruments struct {
	acceptSeconds, stepSeconds                            prometheus.Histogram
	jobSeconds                                            *prometheus.HistogramVec
	unavailableRounds, equivocations, failedCommits, bans prometheus.Counter
}

func newMetrics(n *Node) (*prometheus.Registry, *instruments) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}), statusCollector{n})
	factory := promauto.With(registry)
	newCounter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: metricPrefix + name, Help: help})
	}
	return registry, &instruments{
		acceptSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "round_accept_seconds", Help: "Time from a round's release to its acceptance, by the local clock.",
			Buckets: []float64{0.25, 0.5, 0.75, 1, 1.25, 1.5, 2, 3, 5, 8, 12, 24, 60},
		}),
		stepSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: metricPrefix + "loop_step_seconds", Help: "Time that the event loop spent on one event.",
			Buckets: prometheus.ExponentialBuckets(1e-5, 10, 6),
		}),
		jobSeconds: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: metricPrefix + "job_seconds", Help: "Run time of one job.", Buckets: prometheus.ExponentialBuckets(1e-3, 4, 7),
		}, []string{"queue"}),
		unavailableRounds: newCounter("rounds_unavailable_total", "Rounds whose deadline passed without acceptance."),
		equivocations:     newCounter("equivocations_total", "Further signed headers seen for a round number."),
		failedCommits:     newCounter("store_failed_commits_total", "Store writes that failed."),
		bans:              newCounter("peer_bans_total", "Peers banned for provable misbehavior."),
	}
}

func (i *instruments) observeStep(duration time.Duration) { i.stepSeconds.Observe(duration.Seconds()) }

func (i *instruments) observeAcceptance(latency time.Duration) {
	i.acceptSeconds.Observe(max(0, latency.Seconds()))
}

func (i *instruments) timeJob(queue core.Queue, run func()) {
	defer prometheus.NewTimer(i.jobSeconds.WithLabelValues(queueNames[queue])).ObserveDuration()
	run()
}

// emitFunc reports one sample. name lacks metricPrefix.
type emitFunc func(name, help string, value float64, labels prometheus.Labels)

// statusCollector is an unchecked collector: its label values vary.
type statusCollector struct{ node *Node }

func (statusCollector) Describe(chan<- *prometheus.Desc) {}

func (c statusCollector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), collectTimeout)
	defer cancel()
	status, err := c.node.GetStatus(ctx)
	if err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
		return
	}
	newEmitter := func(valueType prometheus.ValueType) emitFunc {
		return func(name, help string, value float64, labels prometheus.Labels) {
			metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), valueType, value)
		}
	}
	emitGauge, emitCounter := newEmitter(prometheus.GaugeValue), newEmitter(prometheus.CounterValue)
	emitGauge("node_info", "Always 1.", 1, prometheus.Labels{"node_id": status.NodeID.String(), "role": string(status.Role), "version": status.Version})
	emitGauge("latest_round", "Highest round with a verified header.", float64(status.LatestRound), nil)
	emitGauge("oldest_round", "Lowest round that is not pruned.", float64(status.OldestRound), nil)
	emitGauge("required_groups", "Custody count from stake or the operator's offer.", float64(status.RequiredGroupCount), nil)
	if status.AdvertisedColumns != nil {
		emitGauge("advertised_groups", "Custody count advertised for new rounds.", float64(len(status.AdvertisedColumns)), nil)
	}
	emitGauge("missing_columns", "Round and column pairs left to backfill.", float64(status.MissingColumnCount), nil)
	emitGauge("peers", "Connected peers.", float64(status.PeerCount), nil)
	emitGauge("directory_records", "Members with a known record.", float64(status.DirectoryRecordCount), nil)
	for direction, mbit := range map[string]float64{"up": status.MeasuredUplinkMbit, "down": status.MeasuredDownlinkMbit} {
		emitGauge("link_bits_per_second", "Measured rate of the link, or 0.", mbit*1e6, prometheus.Labels{"direction": direction})
	}
	emitGauge("disk_used_bytes", "Size of the store.", float64(status.DiskUsedBytes), nil)
	emitGauge("disk_free_bytes", "Free space on the store's disk.", float64(status.DiskFreeBytes), nil)
	emitGauge("disk_required_bytes", "Size of a retention window at the recent round size.", float64(status.DiskRequiredBytes), nil)
	emitGauge("disk_budget_bytes", "The configured disk_budget, or 0.", float64(status.DiskBudgetBytes), nil)
	emitGauge("traffic_used_bytes", "Traffic of this billing month, as the provider counts it.", float64(status.Traffic.UsedBytes), nil)
	emitGauge("traffic_forecast_bytes", "Expected traffic of the whole billing month.", float64(status.Traffic.ForecastBytes), nil)
	emitGauge("traffic_budget_bytes", "The configured traffic_budget, or 0.", float64(status.Traffic.BudgetBytes), nil)
	emitGauge("queued_bytes", "Data that waits in the publisher's queue.", float64(status.QueuedBytes), nil)
	emitCounter("received_column_bytes_total", "Cells and proofs received from peers.", float64(status.ReceivedColumnBytes), nil)
	emitCounter("store_damaged_reads_total", "Reads of stored data that failed, the scrub's included.", float64(status.DamagedReadCount), nil)
	for _, problem := range status.Problems {
		emitGauge("problem", "1 while the node reports the problem.", 1, prometheus.Labels{"code": string(problem.Code), "severity": string(problem.Severity)})
	}
	for queue, pool := range c.node.pools {
		emitGauge("pending_jobs", "Jobs that wait for a worker.", float64(pool.countPending()), prometheus.Labels{"queue": queueNames[queue]})
	}
	if err := c.node.collectCoverage(ctx, emitGauge, emitCounter); err != nil {
		metrics <- prometheus.NewInvalidMetric(prometheus.NewInvalidDesc(err), err)
	}
	connections := c.node.Transport.GetStatus()
	emitCounter("refused_connections_total", "Connections refused for capacity.", float64(connections.RefusedCount), nil)
	for messageType, traffic := range connections.Traffic {
		emitCounter("sent_bytes_total", "Message bytes sent.", float64(traffic.SentBytes), prometheus.Labels{"type": messageType})
		emitCounter("received_bytes_total", "Message bytes received.", float64(traffic.ReceivedBytes), prometheus.Labels{"type": messageType})
	}
}
