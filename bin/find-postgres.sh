# shellcheck shell=bash
# Sourced by bin/test. Exports MURO_POSTGRES_BIN for PostgreSQL's programs, installing them if it can.

# Prints the directory of initdb. $1 is the prefix of a micromamba installation.
find_postgres() {
  local candidate path_directory=""
  if command -v initdb >/dev/null; then
    path_directory=$(dirname "$(readlink -f "$(command -v initdb)")")
  fi
  for candidate in "${MURO_POSTGRES_BIN:-}" /usr/lib/postgresql/{1[5-9],2[0-9]}/bin "$path_directory" \
    /usr/pgsql-{1[5-9],2[0-9]}/bin /opt/homebrew/opt/postgresql*/bin "$1/bin"; do
    if [ -n "$candidate" ] && [ -x "$candidate/initdb" ]; then
      echo "$candidate"
      return 0
    fi
  done
  return 1
}

export_postgres_bin() {
  local prefix="${XDG_CACHE_HOME:-${HOME:-/tmp}/.cache}/muro/postgres" directory
  if [ "$(id -u)" = 0 ]; then
    # PostgreSQL refuses to run as root, and no other user can read root's home directory.
    prefix=/var/cache/muro/postgres
  fi
  if ! directory=$(find_postgres "$prefix") && command -v micromamba >/dev/null; then
    echo "muro: installing PostgreSQL from conda-forge into $prefix" >&2
    micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge 'postgresql>=15' >&2 || true
    directory=$(find_postgres "$prefix") || true
  fi
  if [ -z "$directory" ]; then
    echo "muro: no PostgreSQL found. The differential tests need it." >&2
    echo "Install version 15 or later, or set MURO_POSTGRES_BIN to the directory of initdb." >&2
    return 1
  fi
  export MURO_POSTGRES_BIN="$directory"
}

export_postgres_bin
