#!/usr/bin/env bash
# Issues or renews every certificate that an installed release of the chart needs, and stores each in its own Secret.
# LOCKCELL_CA_DIR has the CA that signs them. LOCKCELL_TLS_CA has the CAs that the pods trust, by default that one.
set -euo pipefail
if (($# != 2)); then
  echo "usage: $0 NAMESPACE RELEASE" >&2
  exit 2
fi
readonly namespace=$1 release=$2
readonly trusted_ca_file=${LOCKCELL_TLS_CA:-${LOCKCELL_CA_DIR:-certs}/ca.crt}

output_directory=$(mktemp -d)
trap 'rm -r "$output_directory"' EXIT

# shellcheck disable=SC2016 # The variables belong to the template.
certificates=$(kubectl get configmap "$release-certificates" --namespace "$namespace" \
  --output go-template='{{range $name, $value := .data}}{{$name}} {{$value}}{{"\n"}}{{end}}')
while read -r name role host; do
  lockcell cert issue "$name" --role "$role" ${host:+--hosts "$host"} --output-dir "$output_directory" >/dev/null
  # A member that does not trust its own certificate would not start.
  openssl verify -CAfile "$trusted_ca_file" "$output_directory/$name.crt" >/dev/null
  kubectl create secret generic "$name" --dry-run=client --output json --from-file "ca.crt=$trusted_ca_file" \
    --from-file "tls.crt=$output_directory/$name.crt" --from-file "tls.key=$output_directory/$name.key" |
    kubectl apply --namespace "$namespace" --server-side --filename -
done <<<"$certificates"
