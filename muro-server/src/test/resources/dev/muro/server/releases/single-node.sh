# Sourced with the arguments MURO_COMMAND BASE_PORT. Starts one node and exports its psql settings.
set -euo pipefail
muro=$1
cluster=$(mktemp -d)/cluster

"$muro" cluster start --dir "$cluster" --sites 1 --nodes-per-site 1 --base-port "$2"
trap '"$muro" cluster stop --dir "$cluster"' EXIT
read -r PGPASSWORD PGPORT data < <(jq -r '[.password, (.sites[0].nodes[0] | .sql_port, .data_directory)] | @tsv' "$cluster/cluster.json")
export PGPASSWORD PGPORT PGHOST=127.0.0.1 PGUSER=muro PGDATABASE=muro

# Kills the node and writes its data directory to the archive file $1.
write_archive() {
  "$muro" cluster fault --dir "$cluster" kill hq
  archive=$(mktemp -d)
  mkdir "$archive/node0"
  cp -r "$data"/{log,store,catalog} "$archive/node0"
  rm "$archive"/node0/store/tables/LOG*
  jar --create --no-manifest --file "$1" -C "$archive" .
}
