#!/bin/bash
# From the root of a built checkout: OLD=a-built-0.6 decode_as_before.sh SEED... Exits 1 if an event comes out otherwise.
here=$(dirname "$0"); work=$(mktemp -d); status=0
for seed in "$@"; do
    python3 "$here/odd_events.py" "$seed" "${BODIES:-2500}" > "$work/in"
    java -Xmx1g -cp "$OLD/.run/current/lib/*" "$here/Decode.java" 0 < "$work/in" > "$work/0" || exit 2
    for version in 2 3; do
        java -Xmx1g -cp ".run/current/lib/*" "$here/Decode.java" $version < "$work/in" > "$work/$version"
        if cmp -s "$work/0" "$work/$version"; then echo "seed $seed, version $version: the same $(grep -ac '^\[' "$work/0") events"
        else echo "seed $seed, version $version DIFFERS"; diff -a "$work/0" "$work/$version" | cut -c1-600 | head -4; status=1; fi
    done
done
rm -r "$work"; exit $status
