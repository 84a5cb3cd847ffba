# shellcheck shell=bash
# Builds a checkout on demand. Sourced by bin/meridel after jdk.sh.
#
# Each state of the sources gets its own immutable directory under .build/, so a rebuild never
# changes the jars of a running server. Maven runs on a copy of the sources, so it does not interfere
# with an IDE or another Maven run in the checkout.

# Prints a hash of the names, sizes and modification times of the build inputs in the checkout $1.
compute_source_fingerprint() (
  cd "$1" || exit
  local checksum
  checksum="$(find pom.xml ./*/pom.xml meridel-*/src/main -type f \
    ! -path 'meridel-testing/src/*' -printf '%p %s %T@\n' | LC_ALL=C sort | sha256sum)"
  echo "${checksum:0:16}"
)

# Deletes the builds under $1 that no process names on its command line. The age limit protects a
# build that another launcher has selected but not yet started.
delete_unused_builds() {
  local command_lines build
  command_lines="$(cat /proc/[0-9]*/cmdline 2>/dev/null | tr '\0' ' ' || true)"
  while IFS= read -r -d '' build; do
    [[ "$command_lines" == *"$build"* ]] || rm -rf "$build"
  done < <(find "$1" -mindepth 1 -maxdepth 1 -type d -mmin +10 -print0)
}

# Builds the checkout $1 into the directory $2. Concurrent callers wait for one build.
build_checkout() (
  local checkout="$1" build="$2" workspace="$1/.build/workspace"
  find_build_tools
  mkdir -p "$checkout/.build"
  exec 9>"$checkout/.build/lock"
  flock 9
  [[ -d "$build" ]] && return
  echo "meridel: building (the first build also downloads dependencies)" >&2
  delete_unused_builds "$checkout/.build"
  rm -rf "$workspace"
  mkdir -p "$workspace"
  (cd "$checkout" && cp -a --parents .mvn pom.xml ./*/pom.xml meridel-*/src/main "$workspace")
  if ! (cd "$workspace" && mvn -q -B -T1C -Dmaven.test.skip -pl meridel-cli -am package </dev/null &>maven.log); then
    cat "$workspace/maven.log" >&2
    exit_with_error "the build failed; the output of Maven is above."
  fi
  mv "$workspace/meridel-cli/target/meridel-cli-"*.jar "$workspace/meridel-cli/target/lib/"
  mv "$workspace/meridel-cli/target/lib" "$build"
  rm -rf "$workspace"
  # The class-data archive records the paths of the jars, so it is created after the move.
  "$JAVA_HOME/bin/java" -XX:ArchiveClassesAtExit="$build/classes.tmp" -Xlog:disable \
    --enable-native-access=ALL-UNNAMED -cp "$build/*" io.meridel.cli.Main --help >/dev/null
  mv "$build/classes.tmp" "$build/classes.jsa"
)
