# The whiteboard page: rendering a large board, and access by default

## One SVG element, or many

Shapes are DOM elements, not a canvas, because notes need text layout and buttons, the eraser needs
hit testing, and a browser test can then read what the user sees. The first version put all shapes,
pending strokes and cursors in one `svg`. Headless Chromium with software rendering, on a busy
machine, one run each, with strokes of 48 points:

| Strokes | Layout | Load | Draw 60 pointer moves | Erase along 800 pixels |
|---|---|---|---|---|
| 100 | one `svg` | 0.3 s | 1.6 s | 0.3 s |
| 10,000 | one `svg` | 1.1 s | 33.3 s | 6.1 s |
| 100 | 100 shapes per `svg` | 0.3 s | 1.1 s | 0.2 s |
| 10,000 | 100 shapes per `svg` | 0.8 s | 2.0 s | 4.1 s |

Every append repainted every stroke. Now the newest shapes, the pending ones and the cursors have
their own compositor layers. The split and the layers were changed together, so their shares are not
known.

For the eraser I blamed `elementFromPoint`, and tested the shapes' geometry instead. Crossing 100 of 10,000 strokes went only from
1.4 to 1.3 s, though it now erased all 100, where it had missed 13. Chromium's counters then showed 0.2 s of script and 1.3 s of
other work. The erased strokes were dimmed with `opacity`; with `stroke-opacity` it took 0.4 s (one run each).

## No token in development, none admitted by accident

| Option | Problem |
|---|---|
| No access rule on the type | Served on loopback only, but then it cannot show tokens. |
| `dev` passes a setting that opens the board | A node started by hand on loopback refuses everyone. |
| The host tells the application whether it listens on loopback | Chosen. |

With a key, tokens are always required. Without one, only loopback or an explicit setting admits
clients. The first test run passed the key in a variable that the node does not read, and every bad
token was accepted, because the node was on loopback. Beyond loopback the same mistake refuses
everyone.

## The history slider found a bug

Reading the state at a sequence built a position from the current epoch, which the history reader
rejects for a write of an earlier epoch. It worked until the first failover. A sequence is now its
own kind of history point.

## Panning and zooming

The view is the `viewBox` of each `svg` element, so the layers above stay as they were. Panning alone would still hide
strokes from others, so a view follows the shapes until its user touches the board, and a button signals them afterwards.

## A tab that opens in a bucket outage

The list of nodes came from the board, which cannot be activated then. Retrying in the background would not help a tab
whose node dies first, so the node serves the list as a static page.
