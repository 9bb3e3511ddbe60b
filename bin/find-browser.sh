# shellcheck shell=bash
# Sourced by bin/test. Puts Node.js on the PATH and exports MURO_BROWSER for the console's checks,
# installing both if it can. conda-forge has no Chromium, so the installed browser is Firefox.

has_node() {
  command -v npm >/dev/null && node -e 'process.exit(parseInt(process.versions.node) >= 20 ? 0 : 1)'
}

# Installs conda-forge packages into the prefix $1, unless it is there or micromamba is not.
install_conda_packages() {
  if [ ! -d "$1/bin" ] && command -v micromamba >/dev/null; then
    echo "muro: installing ${*:2} from conda-forge into $1" >&2
    micromamba create --quiet --yes --prefix "$1" --channel conda-forge "${@:2}" >&2
  fi
}

export_browser() {
  local cache="${XDG_CACHE_HOME:-${HOME:-/tmp}/.cache}/muro" program
  if ! has_node; then
    install_conda_packages "$cache/nodejs" nodejs
    export PATH="$cache/nodejs/bin:$PATH"
  fi
  if ! has_node; then
    echo "muro: neither Node.js 20 nor micromamba was found, so the console's pages are not checked." >&2
    unset MURO_BROWSER
    return
  fi
  program=${MURO_BROWSER:-$(command -v chromium || command -v google-chrome || true)}
  if [ -z "$program" ]; then
    # This Firefox neither depends on GTK and ALSA, nor searches its own prefix for them.
    local prefix="$cache/firefox-gtk"
    install_conda_packages "$prefix" firefox gtk3 alsa-lib
    program="$cache/start-firefox"
    mkdir -p "$cache"
    printf '#!/usr/bin/env bash\nLD_LIBRARY_PATH=%q exec %q "$@"\n' "$prefix/lib" "$prefix/bin/firefox" >"$program"
    chmod +x "$program"
  fi
  if "$program" --version >/dev/null 2>&1; then
    export MURO_BROWSER="$program"
  else
    echo "muro: $program does not start, so the console's browser tests are skipped." >&2
    unset MURO_BROWSER
  fi
}

export_browser
