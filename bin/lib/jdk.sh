# shellcheck shell=bash
# Locates a JDK. Sourced by the commands in bin/.

readonly REQUIRED_JAVA_VERSION=25

exit_with_error() {
  echo "meridel: $1" >&2
  exit 1
}

# Succeeds if the directory $1 is a Java installation that is new enough and has the tool $2.
# Reads the "release" file, because "java -version" would double the start time of the command.
is_usable_java_home() {
  [[ -x "$1/bin/$2" && -r "$1/release" ]] || return 1
  [[ "$(<"$1/release")" =~ JAVA_VERSION=\"([0-9]+) ]] && ((BASH_REMATCH[1] >= REQUIRED_JAVA_VERSION))
}

# Exports JAVA_HOME. $1 is the tool that the caller needs: java to run, javac to build.
find_java_home() {
  local java_on_path candidate
  java_on_path="$(command -v java)" && java_on_path="$(readlink -f "$java_on_path")"
  for candidate in "${JAVA_HOME:-}" "${java_on_path%/bin/java}" /usr/lib/jvm/* /usr/java/* /opt/java/* \
    /opt/jdk* "${HOME:-}"/.sdkman/candidates/java/* "${HOME:-}"/.jdks/*; do
    if [[ -n "$candidate" ]] && is_usable_java_home "$candidate" "$1"; then
      export JAVA_HOME="$candidate"
      return
    fi
  done
  exit_with_error "no JDK $REQUIRED_JAVA_VERSION or newer in JAVA_HOME, PATH or the usual install directories.
Install one (package openjdk-25-jdk or temurin-25-jdk, or https://adoptium.net) and set JAVA_HOME to it."
}

# Exports JAVA_HOME for a build and checks that Maven is installed.
find_build_tools() {
  find_java_home javac
  command -v mvn >/dev/null ||
    exit_with_error "the build needs Maven 3.8 or newer on PATH (package maven, or https://maven.apache.org)."
}
