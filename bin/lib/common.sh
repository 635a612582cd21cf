# shellcheck shell=bash
# What every script needs. JDK 25 is found by reading files, so that looking costs no process.

die() {
  echo "lamplighter: $*" >&2
  exit 1
}

# Holds descriptor 9 until the subshell ends, so that of many launchers started at once, one does the work.
lock() {
  if command -v flock >/dev/null; then flock 9; fi
}

# Sets jdk and jdk_version if the directory holds a JDK 25.
try_jdk() {
  local line
  [[ -x $1/bin/java && -r $1/release ]] || return 1
  while IFS= read -r line; do
    if [[ $line =~ ^JAVA_VERSION=\"(25([^0-9][^\"]*)?)\" ]]; then
      # shellcheck disable=SC2034 # For the caller.
      jdk=$1 jdk_version=${BASH_REMATCH[1]}
      return 0
    fi
  done <"$1/release"
  return 1
}

find_jdk() {
  local own=${HOME:-}/.local/share/lamplighter/jdk dir java
  for dir in "${JAVA_HOME:-}" /usr/lib/jvm/*25* "$own/lib/jvm" "${HOME:-}"/.sdkman/candidates/java/25* \
    "${HOME:-}"/.jdks/*25* /Library/Java/JavaVirtualMachines/*25*/Contents/Home; do
    try_jdk "$dir" && return
  done
  if java=$(command -v java) && java=$(readlink -f "$java") && try_jdk "${java%/bin/java}"; then
    return
  fi
  local install="micromamba create -y -p $own -c conda-forge openjdk=25"
  if apt-cache show openjdk-25-jdk-headless &>/dev/null; then
    install="sudo apt-get install openjdk-25-jdk-headless"
  fi
  die "JDK 25 was not found. Point JAVA_HOME at one, or install it with:"$'\n'"  $install"
}
