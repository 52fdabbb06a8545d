# shellcheck shell=bash
# Sourced by bin/test and .ci/run. A step is a function without arguments.

# Prefixes each line with the name in $1, unless an inner step has prefixed it.
prefix_lines() {
  local line
  while IFS= read -r line || [[ -n $line ]]; do
    [[ $line =~ ^\[[a-z]+_[a-z_]+\] ]] || line="[$1] $line"
    printf '%s\n' "$line"
  done
}

run_step() {
  local start_seconds=$SECONDS exit_code=0
  # In a job of its own, because `||` would turn off `set -e` inside the step.
  ("$1" 2>&1 | prefix_lines "$1") &
  wait $! || exit_code=$?
  echo "[$1] exit code $exit_code after $((SECONDS - start_seconds)) s"
  return $exit_code
}

# Runs independent steps, concurrently on 16 or more cores. Fails if any of them fails.
run_steps() {
  local step pid pids=() exit_code=0
  for step in "$@"; do
    run_step "$step" &
    if (($(nproc) >= 16)); then pids+=($!); else wait $! || exit_code=1; fi
  done
  for pid in ${pids[@]+"${pids[@]}"}; do
    wait "$pid" || exit_code=1
  done
  return $exit_code
}

# For the rest of the calling step.
lower_priority() {
  sh -c 'renice -n 10 -p "$PPID"' >/dev/null
}
