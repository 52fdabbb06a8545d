# Plots the median trial of each `bin/fault-run bench --json` report, side by side, as SVG:
#   jq -rs -f benchmarks/plot-failover.jq kill.json pause.json > docs/images/failover.svg

def panel_width: 400;
def plot_left: 62;
def plot_width: 320;
def plot_bottom: 270;
def decade_height: 44;

# The y axis is logarithmic, from 0.1 ms to 10 s.
def to_y: plot_bottom - (([., 0.1] | max | log10) + 1) * decade_height | round;
def to_x($second_count): plot_left + . * plot_width / $second_count | round;

def select_median_trial: .trials | sort_by(.slowestWrite.millis) | .[(length - 1) / 2 | floor];

def draw_text($x; $y; $attributes): "<text x='\($x)' y='\($y)' \($attributes)>\(. | @html)</text>";

def draw_axes($second_count):
  ((0.1, 1, 10, 100, 1000, 10000) | to_y as $y
    | "<path d='M\(plot_left) \($y)h\(plot_width)' stroke='#ddd'/>",
      (tostring | draw_text(plot_left - 6; $y + 4; "text-anchor='end'"))),
  (range(0; $second_count + 1) | to_x($second_count) as $x
    | . - 1 | tostring | draw_text($x; plot_bottom + 18; "text-anchor='middle'")),
  ("scheduled send, seconds after the fault"
    | draw_text(plot_left + plot_width / 2; plot_bottom + 38; "text-anchor='middle'")),
  "<path d='M\(1 | to_x($second_count)) \(10000 | to_y)V\(plot_bottom)' stroke='#555' stroke-dasharray='4'/>";

def draw_series($field; $color):
  length as $second_count
  | [to_entries[] | (.value[$field] | to_y) as $y
      | (.key, .key + 1) | "\(to_x($second_count)),\($y)"]
  | "<polyline points='\(join(" "))' fill='none' stroke='\($color)' stroke-width='2'/>";

def list_series: ["max", "#d55e00"], ["p99", "#0072b2"], ["p50", "#009e73"];

def draw_panel:
  .fault as $fault
  | select_median_trial
  | ("\($fault | ascii_downcase): slowest write \(.slowestWrite.millis | round) ms"
      | draw_text(plot_left; 34; "font-weight='bold'")),
    (.confirmMillisBySecond
      | draw_axes(length), (list_series as [$field, $color] | draw_series($field; $color)));

"<svg xmlns='http://www.w3.org/2000/svg' width='\(length * panel_width)' height='345' font-family='sans-serif' font-size='13'>",
"<rect width='100%' height='100%' fill='white'/>",
("confirmation latency, ms" | draw_text(-160; 14; "transform='rotate(-90)' text-anchor='middle'")),
([list_series] | to_entries[] | .key as $index | .value as [$field, $color]
  | $field | draw_text(plot_left + 50 * $index; 332; "fill='\($color)' font-weight='bold'")),
(to_entries[] | "<g transform='translate(\(.key * panel_width))'>", (.value | draw_panel), "</g>"),
"</svg>"
