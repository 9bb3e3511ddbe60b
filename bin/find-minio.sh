# shellcheck shell=bash
# Sourced by bin/test. Exports MURO_MINIO, the S3 server of the backup tests, installing it if it can.

export_minio() {
  local prefix="${XDG_CACHE_HOME:-${HOME:-/tmp}/.cache}/muro/minio" program
  program=${MURO_MINIO:-$(command -v minio || echo "$prefix/bin/minio")}
  if [ ! -x "$program" ] && command -v micromamba >/dev/null; then
    echo "muro: installing MinIO from conda-forge into $prefix" >&2
    micromamba create --quiet --yes --prefix "$prefix" --channel conda-forge minio-server >&2
  fi
  if [ -x "$program" ]; then
    export MURO_MINIO="$program"
  elif [ -n "${CI:-}" ]; then
    echo "muro: neither minio nor micromamba was found, but CI must run the S3 test." >&2
    return 1
  else
    echo "muro: neither minio nor micromamba was found, so the S3 test is skipped." >&2
  fi
}

export_minio
