// Draws latency percentiles over time, on a logarithmic axis.

const WIDTH = 300;
const HEIGHT = 130;
const AXIS_WIDTH = 44;
const MARGIN = 8;
const WINDOW_MILLIS = 300_000;
const MIN_MILLIS = 0.01;

function createSvgElement(name, attributes) {
  const element = document.createElementNS('http://www.w3.org/2000/svg', name);
  for (const [key, value] of Object.entries(attributes)) element.setAttribute(key, value);
  return element;
}

function formatMillis(millis) {
  const round = (value) => Number(value.toPrecision(2));
  return millis >= 1000 ? `${round(millis / 1000)} s` : `${round(millis)} ms`;
}

const toExponent = (millis) => Math.log10(Math.max(millis, MIN_MILLIS));

function drawSamples(svg, samples, endMillis) {
  const lowest = Math.floor(Math.min(...samples.map((point) => toExponent(point.p50Millis))));
  const highest = Math.floor(Math.max(...samples.map((point) => toExponent(point.maxMillis)))) + 1;
  const toY = (exponent) =>
    MARGIN + ((HEIGHT - 2 * MARGIN) * (highest - exponent)) / (highest - lowest);
  const toX = (time) =>
    WIDTH -
    2 -
    ((WIDTH - 2 - AXIS_WIDTH) * Math.min(endMillis - time, WINDOW_MILLIS)) / WINDOW_MILLIS;
  for (let exponent = lowest; exponent <= highest; exponent++) {
    const y = toY(exponent);
    const label = createSvgElement('text', { x: AXIS_WIDTH - 4, y: y + 3, 'text-anchor': 'end' });
    label.textContent = formatMillis(10 ** exponent);
    svg.append(createSvgElement('line', { x1: AXIS_WIDTH, x2: WIDTH, y1: y, y2: y }), label);
  }
  for (const series of ['max', 'p99', 'p50']) {
    const steps = samples.map((point, index) => {
      const position = `${toX(point.timeMillis)},${toY(toExponent(point[`${series}Millis`]))}`;
      const continuesLine = index > 0 && point.timeMillis - samples[index - 1].timeMillis < 5000;
      return continuesLine ? `L${position}` : `M${position}h0`;
    });
    svg.append(createSvgElement('path', { class: series, d: steps.join('') }));
  }
}

export function createPlot(title, points) {
  const samples = points.filter((point) => point.count > 0);
  const svg = createSvgElement('svg', {
    viewBox: `0 0 ${WIDTH} ${HEIGHT}`,
    role: 'img',
    'aria-label': title,
  });
  const latest = document.createElement('span');
  latest.textContent = 'no samples';
  if (samples.length > 0) {
    drawSamples(svg, samples, points.at(-1).timeMillis);
    const { p50Millis, p99Millis } = samples.at(-1);
    latest.textContent = `p50 ${formatMillis(p50Millis)}, p99 ${formatMillis(p99Millis)}`;
  }
  const caption = document.createElement('figcaption');
  caption.append(title, latest);
  const figure = document.createElement('figure');
  figure.append(caption, svg);
  return figure;
}
