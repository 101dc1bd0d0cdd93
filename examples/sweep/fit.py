"""Fits doublings an hour to made-up cell counts that were taken so many hours apart."""

import math
import statistics
import sys
from pathlib import Path

counts = [math.log2(float(line)) for line in Path(sys.argv[1]).read_text().split()]
hours = [step * float(sys.argv[2]) for step in range(len(counts))]
rate = statistics.linear_regression(hours, counts).slope
Path("rate.txt").write_text(f"{rate:.2f}\n")
sys.exit(0 if rate > 0 else 10)
