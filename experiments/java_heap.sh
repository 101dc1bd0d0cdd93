#!/bin/bash
# Ways to give a later JVM a heap that follows `edit --memory`, through a file. See journal/bugs/10213.
# It prints the heap in MiB, for a job that began with 300 and now has 1,800.
cd "$(mktemp -d)" && trap 'rm -r "$PWD"' EXIT
old="-XX:MaxRAM=300m -XX:MaxRAMPercentage=70"
echo "-XX:MaxRAM=1800m" >options
echo "MaxHeapSize=1260m" >flags
heap() {
    printf '%-48s' "$1"
    JAVA_TOOL_OPTIONS="$old $2" java $3 -XX:+PrintFlagsFinal -version 2>&1 |
        awk '$2 == "MaxHeapSize" { print $4 / 2^20; ok = 1 } END { if (!ok) print "does not start" }'
}
heap "as now" ""
heap "VMOptionsFile" -XX:VMOptionsFile=options
heap "  where the file is missing" -XX:VMOptionsFile=missing
heap "  likewise, told to ignore unknown options" "-XX:+IgnoreUnrecognizedVMOptions -XX:VMOptionsFile=missing"
heap "Flags" -XX:Flags=flags
heap "  where the file is missing" -XX:Flags=missing
heap "  under the user's MaxRAMPercentage=20" -XX:Flags=flags -XX:MaxRAMPercentage=20
