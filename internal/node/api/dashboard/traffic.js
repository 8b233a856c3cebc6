// The chart of the traffic with peers.

const TRAFFIC_SECONDS = 120;
const RATE_SECONDS = 60;

// trafficSamples holds readings of the byte counters, oldest first.
let trafficSamples = [];

// sumMetric adds up the series of one metric in Prometheus's text format.
function sumMetric(text, name) {
  return text.split("\n").filter((line) => line.startsWith(`${name}{`)).reduce((sum, line) => sum + Number(line.split(" ").at(-1)), 0);
}

function addTrafficSample(metrics) {
  const sample = {seconds: performance.now() / 1000, received: sumMetric(metrics, "colonnade_received_bytes_total"), sent: sumMetric(metrics, "colonnade_sent_bytes_total")};
  // A sample above the new one is from before a restart of the node.
  trafficSamples = [...trafficSamples.filter((old) => sample.seconds - old.seconds <= TRAFFIC_SECONDS && old.received <= sample.received && old.sent <= sample.sent), sample];
}

function renderTraffic() {
  const samples = trafficSamples;
  const newest = samples.at(-1);
  if (samples.length < 2) return renderTile("bandwidth", "–", "measuring");
  const getRate = (from, to, direction) => 8 * (to[direction] - from[direction]) / (to.seconds - from.seconds);
  const listRates = (direction) => samples.slice(1).map((sample, index) => getRate(samples[index], sample, direction));
  const maximum = getAxisMaximum(Math.max(1000, ...listRates("received"), ...listRates("sent")));
  const getX = (sample) => 100 - 100 * (newest.seconds - sample.seconds) / TRAFFIC_SECONDS;
  for (const direction of ["received", "sent"]) {
    const points = listRates(direction).map((rate, index) => `${getX(samples[index + 1])},${100 - 100 * rate / maximum}`);
    getElement(`${direction}-area`).setAttribute("points", `${getX(samples[0])},100 ${points.join(" ")} 100,100`);
  }
  const formatRate = (rate) => formatScaled(rate, "bit/s");
  renderAxis("traffic-axis", maximum, formatRate);
  const oldest = samples.find((sample) => sample === samples.at(-2) || newest.seconds - sample.seconds <= RATE_SECONDS);
  renderTile("bandwidth", formatRate(getRate(oldest, newest, "received")), `received; ${formatRate(getRate(oldest, newest, "sent"))} sent`);
}
