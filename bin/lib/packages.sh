# shellcheck shell=bash
# Installs the programs that the tests need. Sourced after jdk.sh.

# One entry for each Debian package: the package, then a command that succeeds if it is usable.
readonly TEST_PACKAGES=(
  "maven:command -v mvn"
  "curl:command -v curl"
  "gcc:command -v gcc"
  "git:command -v git"
  "shellcheck:shellcheck --version"
  "black:black --version"
  "flake8:flake8 --version"
  "mypy:mypy --version"
  "chromium:command -v chromium"
  "mosquitto:test -x /usr/sbin/mosquitto"
  "mosquitto-clients:command -v mosquitto_pub"
  "npm:command -v npm"
  "python3-pip:/usr/bin/python3 -c 'import pip'"
  "python3-wheel:/usr/bin/python3 -c 'import wheel'"
  "postgresql:ls /usr/lib/postgresql/*/bin/initdb"
  "python3-paho-mqtt:/usr/bin/python3 -c 'import paho.mqtt.client'"
)

install_test_packages() {
  local entry missing_packages=() privilege_prefix=()
  for entry in "${TEST_PACKAGES[@]}"; do
    bash -c "${entry#*:}" &>/dev/null || missing_packages+=("${entry%%:*}")
  done
  ((${#missing_packages[@]} > 0)) || return 0
  command -v apt-get >/dev/null || exit_with_error "the tests need these packages: ${missing_packages[*]}"
  ((EUID == 0)) || privilege_prefix=(sudo)
  echo "meridel: installing ${missing_packages[*]}" >&2
  "${privilege_prefix[@]}" apt-get update -qq
  "${privilege_prefix[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -qq --yes --no-install-recommends "${missing_packages[@]}" >/dev/null
}
