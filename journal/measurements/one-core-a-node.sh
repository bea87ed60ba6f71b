#!/bin/bash
# Runs `keelson bench` with these arguments, and gives each of its nodes one of the servers' cores
# from the 12th second of the warm-up. Nodes that share cores would use what a slowed one leaves.
out=$(mktemp)
./keelson bench "$@" >"$out" 2>&1 &
bench=$!
until grep -q '^Warming up' "$out" || ! kill -0 $bench 2>/dev/null; do sleep 0.2; done
sleep 12
cores=$(sed -n 's/^Starting .* on cores //p' "$out")
expand() { tr , '\n' | while IFS=- read -r from to; do seq "$from" "${to:-$from}"; done | xargs; }
free=($(expand <<<"$cores"))
next=0
for pid in $(pgrep -P $bench); do
  if [[ $(taskset -cp "$pid" | sed 's/.*: //' | expand) == "${free[*]}" ]]; then
    taskset -acp "${free[next++ % ${#free[@]}]}" "$pid" >/dev/null
  fi
done
wait $bench
status=$?
cat "$out"
echo "pinned $next nodes"
exit $status
