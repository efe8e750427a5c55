#!/usr/bin/env bash
# Runs garage.sh with Garage's default durability, which syncs neither data nor metadata.
HAS_SYNCS=false exec "$(dirname "${BASH_SOURCE[0]}")/garage.sh" "$@"
