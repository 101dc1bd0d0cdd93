# Works in a temporary folder, which is renamed and at last removed under it.
scratch=$(mktemp -d); cd "$scratch"
exec 3>notes 4<notes
for n in $(seq 40); do echo "$n" >&3; sleep 0.1; done
mv "$scratch" /tmp/renamed
for n in $(seq 40); do echo "$n" >>more; sleep 0.1; done
cat more; rm -r /tmp/renamed
for n in $(seq 80); do echo "$n" >&3; sleep 0.1; done
cat <&4
