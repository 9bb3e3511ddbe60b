# shellcheck shell=bash
# Sourced by bin/test. Puts Node.js on the PATH and exports MURO_BROWSER for the console's checks,
# installing both if it can. conda-forge has no Chromium, so the installed browser is Firefox.

has_node() {
  command -v npm >/dev/null && node -e 'process.exit(parseInt(process.versions.node) >= 20 ? 0 : 1)'
}

# Installs the conda-forge package $1 into the prefix $2, unless it is there or micromamba is not.
install_conda_package() {
  if [ ! -d "$2/bin" ] && command -v micromamba >/dev/null; then
    echo "muro: installing $1 from conda-forge into $2" >&2
    micromamba create --quiet --yes --prefix "$2" --channel conda-forge "$1" >&2
  fi
}

export_browser() {
  local cache="${XDG_CACHE_HOME:-${HOME:-/tmp}/.cache}/muro" program
  if ! has_node; then
    install_conda_package nodejs "$cache/nodejs"
    export PATH="$cache/nodejs/bin:$PATH"
  fi
  if ! has_node; then
    echo "muro: neither Node.js 20 nor micromamba was found, so the console's pages are not checked." >&2
    unset MURO_BROWSER
    return
  fi
  program=${MURO_BROWSER:-$(command -v chromium || command -v google-chrome || true)}
  if [ -z "$program" ]; then
    install_conda_package firefox "$cache/firefox"
    program="$cache/firefox/bin/firefox"
  fi
  if "$program" --version >/dev/null 2>&1; then
    export MURO_BROWSER="$program"
  else
    echo "muro: $program does not start, so the console's browser tests are skipped." >&2
    unset MURO_BROWSER
  fi
}

export_browser
