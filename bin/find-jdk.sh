# shellcheck shell=bash
# Sourced by the other scripts. Exports JAVA_HOME for a JDK 25 or newer, or exits with one line.

is_supported_jdk() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  while IFS= read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"([0-9]+) ]]; then
      ((BASH_REMATCH[1] >= 25))
      return
    fi
  done <"$1/release"
  return 1
}

find_jdk() {
  local candidate default_java
  is_supported_jdk "${JAVA_HOME:-}" && export JAVA_HOME && return
  default_java=$(readlink -f "$(command -v java)" 2>/dev/null || true)
  for candidate in "${default_java%/bin/java}" "${JAVA_HOME:-/nonexistent}"/../* \
    "${default_java%/bin/java}"/../* /usr/lib/jvm/* /opt/java/* /opt/*jdk* \
    /Library/Java/JavaVirtualMachines/*/Contents/Home /opt/homebrew/opt/openjdk*/libexec/*/Contents/Home \
    "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if is_supported_jdk "$candidate"; then
      JAVA_HOME=$(cd "$candidate" && pwd -P)
      export JAVA_HOME
      return
    fi
  done
  echo "tenure: install JDK 25 (for example Eclipse Temurin 25), or set JAVA_HOME to it" >&2
  exit 1
}

find_jdk
