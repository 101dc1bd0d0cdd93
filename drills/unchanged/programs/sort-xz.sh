#: debian = ["gawk", "xz-utils", "zstd"]
gawk 'BEGIN { srand(1); for (n = 0; n < 2000000; n++) print int(rand() * 1e9), n }' | sort -S 20M | xz >sorted.xz
xzcat sorted.xz | cut -c-5 | uniq -c | sed 's/^ *//' | zstd >counts.zst
