# shellcheck shell=bash
# Builds a checkout on demand. Sourced after jdk.sh.
#
# Each state of the sources gets its own immutable directory under .build/, so a rebuild never
# changes the jars of a running server. Maven runs on a copy of the sources, so it does not interfere
# with an IDE or another Maven run in the checkout.

# Prints a hash of the names, sizes and modification times of the build inputs in the checkout $1.
compute_source_fingerprint() (
  cd "$1" || exit
  local checksum
  checksum="$(find pom.xml ./*/pom.xml docs/operations.md meridel-*/src/main -type f \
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

# Copies the build inputs of the checkout $1 into the new directory $2.
copy_sources() (
  mkdir -p "$2"
  cd "$1" && cp -a --parents .mvn pom.xml ./*/pom.xml docs/operations.md meridel-*/src/main "$2"
)

# Runs Maven without tests in the directory $1, and shows its output only after a failure.
run_maven() (
  cd "$1" || exit
  if ! mvn -q -B -T1C -Dmaven.test.skip "${@:2}" </dev/null &>maven.log; then
    cat maven.log >&2
    exit_with_error "the build failed; the output of Maven is above."
  fi
)

# Unpacks the native libraries of the jars in $1 into $1/native/ARCHITECTURE. Each library would
# otherwise unpack itself into the temporary directory, which may be mounted noexec.
unpack_native_libraries() (
  mkdir -p "$1/native/unpacked" "$1/native/x86_64" "$1/native/aarch64"
  cd "$1/native/unpacked" || exit
  local jar
  for jar in ../../{zstd-jni,lz4-java,netty-*-linux}-*.jar; do
    "$JAVA_HOME/bin/jar" --extract --file "$jar" linux net/jpountz/util/linux META-INF/native
  done
  mv {.,net/jpountz/util}/linux/amd64/*.so META-INF/native/*x86_64.so ../x86_64
  mv {.,net/jpountz/util}/linux/aarch64/*.so META-INF/native/*aarch_64.so ../aarch64
  rm -r "$1/native/unpacked"
)

# Builds the sources in $1, and moves the jars of the module $3, by default meridel-cli, into the new
# directory $2 in one step.
build_jars() {
  local module="${3:-meridel-cli}"
  run_maven "$1" -Pbenchmarks -pl "$module" -am package
  mv "$1/$module/target/$module-"*.jar "$1/$module/target/lib/"
  [[ "$module" != meridel-cli ]] || unpack_native_libraries "$1/$module/target/lib"
  mv "$1/$module/target/lib" "$2"
}

# Builds the checkout $1 (its module $3, if given) into the directory $2.
# Concurrent callers wait for one build.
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
  copy_sources "$checkout" "$workspace"
  build_jars "$workspace" "$build" "${3:-}"
  rm -rf "$workspace"
  [[ -z "${3:-}" ]] || return 0
  # The class-data archive records the paths of the jars, so it is created after the move.
  "$JAVA_HOME/bin/java" -XX:ArchiveClassesAtExit="$build/classes.tmp" -Xlog:disable \
    --enable-native-access=ALL-UNNAMED -cp "$build/*" io.meridel.cli.Main --help >/dev/null
  mv "$build/classes.tmp" "$build/classes.jsa"
)
