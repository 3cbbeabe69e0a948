# shellcheck shell=bash
# Functions shared by the scripts. Sourcing this file changes to the repository root.

cd "$(dirname "${BASH_SOURCE[0]}")/.." || exit

is_installed() {
  dpkg-query --show --showformat '${db:Status-Status}\n' "$1" 2> /dev/null | grep -qx installed
}

run_apt_as_root() {
  local apt_command=(env DEBIAN_FRONTEND=noninteractive apt-get -q -o DPkg::Lock::Timeout=300)
  ((EUID == 0)) || apt_command=(sudo "${apt_command[@]}")
  "${apt_command[@]}" "$@" >&2
}

# install_packages PACKAGE...: installs the Debian packages that are missing, and removes none.
install_packages() {
  if ! command -v dpkg-query > /dev/null; then
    echo "dpkg-query not found: assuming that equivalents of these packages are installed: $*" >&2
    return
  fi
  local package missing_packages=()
  for package in "$@"; do
    is_installed "$package" || missing_packages+=("$package")
  done
  ((${#missing_packages[@]} > 0)) || return 0
  echo "Installing ${missing_packages[*]}" >&2
  run_apt_as_root update
  run_apt_as_root install --yes --no-remove --no-install-recommends "${missing_packages[@]}"
}

# unpack_package PACKAGE: unless it is installed, extracts it to build/tools/PACKAGE.
unpack_package() {
  local directory=build/tools/$1
  if ! command -v dpkg-query > /dev/null || is_installed "$1" || [[ -d $directory ]]; then
    return
  fi
  echo "Unpacking $1 in $directory" >&2
  rm -rf "$directory.partial"
  mkdir -p "$directory.partial"
  (
    cd "$directory.partial" || exit
    apt-get -q download "$1" >&2 || { run_apt_as_root update && apt-get -q download "$1" >&2; }
    dpkg-deb --extract ./*.deb .
    rm ./*.deb
  )
  mv "$directory.partial" "$directory"
}

# list_packages SECTION...: prints the packages of these sections of scripts/packages.txt. Of the
# alternatives on a line, it prints an installed one, or else the first.
list_packages() {
  local alternatives package selected_package
  awk -v sections=" $* " '
    /^\[/ { is_selected = index(sections, " " substr($1, 2, length($1) - 2) " "); next }
    is_selected && NF && !/^#/' scripts/packages.txt |
    while read -ra alternatives; do
      selected_package=${alternatives[0]}
      for package in "${alternatives[@]:1}"; do
        ! is_installed "$package" || selected_package=$package
      done
      echo "$selected_package"
    done
}

# install_package_sections SECTION...: installs these sections of scripts/packages.txt.
install_package_sections() {
  local package packages
  mapfile -t packages < <(list_packages "$@")
  install_packages "${packages[@]}"
  for package in $(list_packages unpack); do
    unpack_package "$package"
  done
}

# Prints PARAREAL_BUILD_JOBS if it is set, and otherwise the number of compiler processes that the
# cores and the memory allow. One process needs up to 1.5 GiB.
get_job_count() {
  local job_count memory_bytes limit quota period
  job_count=$(nproc)
  memory_bytes=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) * 1024))
  if read -r limit 2> /dev/null < /sys/fs/cgroup/memory.max && [[ $limit != max ]]; then
    memory_bytes=$((limit < memory_bytes ? limit : memory_bytes))
  fi
  if read -r quota period 2> /dev/null < /sys/fs/cgroup/cpu.max && [[ $quota != max ]]; then
    job_count=$((quota / period < job_count ? quota / period : job_count))
  fi
  limit=$((memory_bytes / (1536 << 20)))
  job_count=$((limit < job_count ? limit : job_count))
  echo "${PARAREAL_BUILD_JOBS:-$((job_count > 1 ? job_count : 1))}"
}
